# A tripped roof was said to have lost its record

**Seen.** A roof had tripped when its host lost its disk. The controller got its record back, and the audit reported `record lost`.

**Cause.** The audit takes 30 s without a command for a lost record. Beside a tripped roof the first command now [waits for longer](slow-roof-passes-ramp.md).

**Fix.** Those 30 s count from when the inverter gives power again.

**Test.** `tests/audit/test_reviewed_excuses.py`.

**Not tried.** The audit would also accept a first command that curtails all of the sun, and that would end the wait. But it jumps from the set-point, and a cloud between two such commands would pass the ramp.
