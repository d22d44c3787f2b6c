# A drift outruns the plan

**How it showed.** In zones of some hundreds, a cloud that is no shock took a bus to its limit before any planned claim had landed. The bus then claimed the present, and the zone was unfair (seed 310238).

**Cause.** A claim lands 25 to 40 s later there, and answers the shortfall as it was. In that time a drift of 0.001 pu a second crosses the guard.

**Fix.** A lane that sees a steady drift claims, for each instant, just what will keep it in band (`corridor/drift.py`). The nearest instants may be too near for all to hear in time, but the ramp is gentle enough to stay fair.
A wider guard would have cost vars all day. Test: `test_causes.py`, 310238.

**Wrong guesses.** The first version took three other things for a drift: a claim on the present while it spread, the zone's own letting go under an underrated swing, and noise among 3,000 sensors.
It also claimed a spare for near instants, which made a zone unfair that the plan would have held (310183).

**Still open.** Where a drift reaches the limit within about one crossing of its start, no design can be fair.
