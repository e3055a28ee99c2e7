//! Messages and state machines of the query protocol, free of I/O and clocks.
