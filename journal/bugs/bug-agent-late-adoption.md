# A late request to adopt a curve outlasted a release

**Found** by the outside check of 0a5b6a60, as U5. A frozen box's `AdptCrvReq` landed after its replacement's release, and left the inverter with no curve.

**Cause.** A late write was undone by writing the old value, and that register is a request.

**Fix.** If the sender's leave has run out, the timers are back, and the inverter follows no curve or that of the agent's slot, the sender has it adopt the one that was found.

**Cost.** That takes several writes with no leave.

**Test.** `tests/agent/test_open_twins.py`.
