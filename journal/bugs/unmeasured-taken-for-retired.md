# A roof that was not yet measured passed for a retired one

**Found by** the independent drill `territory-upgraded`, seed 11. After a power cut, first commands of 0 kW lay up to 1.9 ramp steps from the output. The audit agreed.

**Cause.** The hosts served two grid processes, and one began a second after the other. Meanwhile its roofs had a blank measurement, and their controllers a blank record.
Together those read as "retired, with no output", from which a controller concludes that no curtailment can linger. It kept that belief when the real measurements came.

**Fix.** A measurement with no tick says nothing about that.

**Wrong guesses.** An export limit was moving at the time, so I first suspected the checker's model of the sun. A crash in `simulate` does not show the bug either, since it leaves both blanks filled.

**Test.** `tests/control/test_limits_after_restart.py`, the start that has no measurement yet. It broke safety by five steps before the fix.
