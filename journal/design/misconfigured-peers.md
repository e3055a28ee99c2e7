# Naming another release, and a second process with one node number

**Problem.** A sibling of another release showed only as a missing replica, and an aggregator showed such a member only as absent. Two processes with one node number
replace each other's connections every 100 to 250 ms, and nothing but a log of disconnections showed it.

**Decision.** The transport keeps the latest event of each kind, and the existing fault detector samples it once a second. Its 10 s of confirmation separate
a duplicate from a restart, which also replaces an open connection, but once.

| option | result |
|---|---|
| Refuse the second connection | A node that restarts after a power loss would wait for the idle timeout. |
| A random process ID in the handshake | It changes the framing, and a restart changes the ID too, so repetition is still the evidence. |
| Detect only on the accepting side | Node 0 of a member accepts its siblings and dials only aggregators, so its own operator would see nothing. The dialing side therefore also reports connections that last under a second, as a probable cause. |
| Count every ALPN failure | A port scanner that offers `h2` would raise the fault. Only another version of the same protocol counts. |

The ALPN names arrive before any certificate, so anybody who reaches the port can raise `wrong_protocol`. The fault has no effect but the status and the alert, and repeats none of the client's text.
