# Droop wound up after ratings were raised

**Found** when another draw of the radio made `test_many_raises.py` fail, as 4 of 20 draws did at fdd8c023 too.

**Cause.** Droop speeds up for as long as its bus stays out, in case its swing is weak. A raised rating keeps its ramp, so it is slow and not weak. Droop went on for 4 s after the voltage had turned, to a spill of 60% where 35% would do, and had not come back when fairness was due.

**Fix.** Among raised ratings, that speeding up stops for what is already on its way. Of the same 20 draws none is then unfair, nor of 20 fresh ones, of which 4 were.

**What failed.** The same for every push failed four other tests, one with a late bus. For every spill, a silent zone's pinned breach grew from 51 ticks to 283.

**Test.** `test_a_spilling_zone_stays_fair_after_raises`.
