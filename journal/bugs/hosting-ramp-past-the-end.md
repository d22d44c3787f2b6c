# `hosting` let a ramp run on past the scenario's end

**How it showed.** A test of the operator's tools wrote one minute of weather as a profile, and as a ramp of ten minutes. The answers were 210 and 96 kW.

**Cause.** While the feeder settled, only profiles were held at their last value.

**Fix.** A ramp is cut there too. It starts from whatever level it finds, which may differ from place to place, so it becomes one ramp for each level that it reaches.

**What failed.** At first each piece of a load's ramp kept all the devices, so the saved scenario had another load. A test of the fix found that, and the test now goes through the file.

**Test.** `test_so_does_a_ramp_that_the_end_cuts_short`.
