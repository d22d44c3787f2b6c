# A shape in kW was cut at 20 times the load

**How it showed.** A load with kw=1 and a peak of 900 drew 20 kW all day.

**Cause.** A profile is a multiple of the bus's load as shipped, at most 20, and was clipped in silence.

**Fix.** Where a day is out of that reach, circuit.npz also holds each load at its peak, and day/ asks for those with `shaped_loads`. That also
covers a load of 0 kW, loads that cancel on one bus, and exempt loads. A wider range would have mended only the first.

**Test.** `test_the_day_is_that_of_opendss` in `tests/opendss/test_days.py`.
