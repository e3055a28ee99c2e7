# Altered spellings of a reported identifier were `clear`

**Found by** the independent tester of the clients, a model.

| Value | Cause |
|---|---|
| `654321 12-34-56` | any first group of 6 digits was the sort code |
| `123456-7654321.0`, `12-34-56 654,321.00` | a float was detected only between spaces, and without digit groups; US accounts had that fault with `,0` |
| `MAC:00:1b:63:04:45:e6`, `b'ab12'`, `Optional[ab12]`, `6b1d40e2-11...` | they were kept as opaque device IDs |
| `2a00:1450::1:2:3:4:443` | the port was read as a group, which moved another group into the /64 |

**Fix.** New input of these kinds is invalid. No token changes, and saved values and earlier answers stay valid.

**Limits.** Labels and wrappers are fixed lists, because any other text may be a composite key. `654321 123456` is still read with the sort code first.

**Cost.** A member whose own device IDs start with a label such as `idfa:` must send them without it, and report them again.

**Tests.** The last four in `crates/identifier/tests/misread_values.rs`.
