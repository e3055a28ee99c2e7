# The demo failed on a busy machine

**Found** by CI, once: `no blinded identifier was captured`.

**Cause,** by reading. The demo read the frames of the node that it had asked. A slow node passes its queries to a sibling, and then sends none of them itself.

**Fix.** It reads the frames of the node that submitted the query. No test forces that case.
