# One name stopped every process

**How it showed.** A peer's name did not resolve, and the others exited with 2, which is never restarted. A slow look-up held the tick.

**Cause.** Names were resolved in the loop, and a failure counted as bad input.

**Fix.** Each name is looked up on its own thread until it is found or the peer calls. A process whose own name gets no answer from a name server exits with 1.

**Test.** `tests/cluster/test_addresses.py`.
