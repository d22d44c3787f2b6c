# `day/` smoothed a shape of steps, and exempted loads from a year's multiplier

**How it showed.** A test of the operator's tools found `day/` 0.007 pu off with `interpolation=edge`, and 0.010 pu off for an `exempt` load with a yearly shape.

**Cause.** Every shape was interpolated. And OpenDSS exempts a load in its daily solution, but not in its yearly one.

**Fix.** Both follow OpenDSS, with steps placed to 10 s.

**What misled me.** My first test still failed. Between the points of such a shape, OpenDSS gives a load no kvar at all unless it has a `QMult`. I took that for a slip of the engine, and kvar go on following kW.

**Tests.** `test_the_day_is_that_of_opendss`, `test_a_yearly_shape_exempts_no_load_from_the_multiplier`.
