# An inverter that refused every write kept each change waiting

**How it showed.** A test of the clients switched Modbus control off under an engaged box. A cut got 503 without end, and so did a retirement after a `release` that could not finish.

**Cause.** Each refused write counted as a command that might be in force, and the driver took a new lease at once after every third. While it was being released, only an inverter that did not answer counted as idle.

**Fix.** After a third failure in a row that is a refusal for good, if a change was asked for in the last 10 s, it takes no lease for a lapse and 5 s, so changes are answered as not in force. A refused release looks whether any agent's command is left, and if none is, changes go through.
Counting only the writes that were taken was not built: a command may be taken in part.

**Cost.** It drives again up to 8.5 s later once control is back on, with the default `revert_s`. At first it stood back even if nobody had asked; a test of the fix showed that 3 s of refusals then freed a cut roof for 16 s in place of 8.

**Tests.** `tests/agent/test_control_off.py`, and the last of `tests/durable/test_engagement.py`.
