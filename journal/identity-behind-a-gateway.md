# An inverter that was swapped behind a gateway was driven on

**How it showed.** The independent check changed a serial number, and then a firmware version, under an open connection. The agent went on driving.

**Cause.** It read model 1 only when it discovered the inverter, and the tests always restarted it.

**Fix.** It reads it at each poll while it probes, drives or hands back. That is one more request.

**Test.** `tests/agent/test_identity.py`.

**A placeholder for a serial number.** A tester's inverter showed zeros for some seconds as it booted. That passed for another inverter, so the box was disengaged and forgot what to put back.
A serial number of only zeros and dashes, or only F, now counts as not shown. Any other placeholder still passes for another inverter. The test is in `tests/agent/test_later_starts.py`.

A tester of that fix asked for a `release` under the placeholder, while writes failed. The agent stored the placeholder as the identity, and took the true one for another unit. It now keeps the recorded one.

**Still open,** with an expected failure there; found by reading that fix. No pattern tells `123456789` from a true serial number, and a wrong guess would write one unit's settings into another.
A mend must keep what to put back, with its identity, beside the replicated state until that unit returns. That changes the record's meaning, and was not tried.
