# A replaced box went on probing

**How it showed.** Under random faults with real processes, a box froze for 1.6 s and was replaced. Eight seconds later, two power limits of 0.92 of the rating landed behind an acknowledged cut to 0.83.
That run kept no logs. With the fix, the same seed logged a probe that the new check stopped, and had no breach.

**Cause.** A box that drives stops when its timers change, and asks its witnesses before each new lease. The probe did neither. A replacement finds the probe cut short, hands the inverter back, and
then acknowledges cuts at once. The earlier box, which nobody hears any more, probed on: past those cuts, and on a timer of 0, so that its last command might never end.

**Fix.** The probe checks its timers and modes before each command, and stores its note before each attempt, which a replaced box cannot do.

**Also.** Such a box then hands back, and cannot store that either. It handed back again after each timeout, and so would have ended the commands of a replacement that was engaged anew. Now it only repeats the save.

**Tests.** `test_a_twin_that_still_probes_commands_nothing_once_its_replacement_has_handed_back` in `tests/agent/test_handing_back.py`, and the one below it.
