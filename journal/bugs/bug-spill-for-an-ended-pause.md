# A silent roof spilled its sun for a pause that was over

**Found** by a tester of the mends for opt-outs. The radio failed during a pause, and the zone then spilled 18% of its sun, where 0a5b6a60 spills 0.1%.

**Cause.** A paused device told its guardian that it gave no help, as one that has opted out does. In a silence that word stood for good.

**Fix.** A pause stops the guardian too, so a paused device goes on telling what it told before. 30 fresh seeds of `generate.py` with pauses gave the same verdicts with and without this.

**Test.** `tests/control/test_weak_streets.py`.
