# Standby curves took a tenth of the sun for nobody

**Found by** the outside check of 0a5b6a60, `records/standby-spill-unjudged`. Roofs whose controllers were down lost 10% of their sun at 1.04 pu.

**Cause.** The curve absorbs 44% of the kVA from 1.04 pu. A roof that fills its rating gives up kW for that, and a curve cannot tell whether any bus needs it.

**Fix.** A roof's curve absorbs only what costs it under 4.7% of full sun: 30% of its kVA at the least, and all 44% if `kw` is under 0.94 of `kva` (`commissioning/curves.py`). Its guardians count on that much. An agent now writes each side's own share; it took the larger for both.

**Not taken.** The latest curve that IEEE 1547 allows to be full by 1.05 pu still takes 5% from 1.044. A flatter one that passes 30% only at 1.05 gives less everywhere inside the band. Both are reckoned, not run.

**Cost.** With their controllers dead, such roofs give up to a third fewer vars. A cluster gets the new curves when it is prepared again.

**Test.** `test_a_curve_takes_no_sun_to_speak_of_from_a_roof_that_fills_its_rating` in `tests/control/test_standby.py`.
