# An inverter that was swapped behind a gateway was driven on

**How it showed.** The independent check changed a serial number, and then a firmware version, under an open connection. The agent went on driving.

**Cause.** It read model 1 only when it discovered the inverter, and the tests always restarted it.

**Fix.** It reads it at each poll while it probes, drives or hands back. That is one more request.

**Test.** `tests/agent/test_identity.py`.
