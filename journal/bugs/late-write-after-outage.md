# The kernel resent a write that had timed out

**How it showed.** After a 14 s outage a write landed some 26 s after it was sent, behind an acknowledged cut or release.

**Cause.** Closing a socket leaves its unsent data with the kernel, which goes on trying.

**Fix.** `connection.py` sets `SO_LINGER` to 0, so a close or a kill drops the data, and `TCP_USER_TIMEOUT`, so a frozen box's data is
dropped too. The leave to write is now checked after connecting.

**Test.** `tests/agent/test_handing_back.py`: `test_a_write_that_an_outage_has_held_up_never_lands`.

**Other ways, and what is left.** An abort at the timeout is not enough: a frozen box never reaches it, and a connection that was opened for a patient
read waits 10 s for a write too. pymodbus has no public way to its socket, so this uses a private attribute; the test fails if that goes.
