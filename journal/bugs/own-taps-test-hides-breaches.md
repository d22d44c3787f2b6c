# A test of own taps hid two breaches

**How it showed.** The test of feeder 111063 asserted only harm. Its run broke voltage and fairness too.

**Cause.** The zone gives up its common ratio, which is unfair. It then shared no reserve, so a bus whose own device had spilled all its sun stayed just out of band, beside neighbors with sun left. Seed 405013 was the same.

**Fix.** The test asserts every promise. A device whose bus has been out for 2 s of the last minute may again ask its zone for anything, for 5 minutes. It raises the spill by 0.01 pu at a time.
111063 now keeps the voltage promise. The longest spell of 405013 fell from 46 s to just over 10 s, for 13% of its sun against 7%.

| also tried | result |
|---|---|
| Always share the reserve | Needless curtailment on one seed, and a bus pushed out on another. |
| Steps of any size | A spill on one phase lifts the next, and they rang: 0.067 pu above no control. |
| Steps of 0.005 or 0.015 pu; asking after 1 s | No sooner. After a step the common ratio needs 5 s to climb to where the curves already are. |

**Still open.** 405013 is late by 0.3 s. Both are unfair, so the case is not mended. Never giving up is unfair there too, since each train of taps forces a claim on the present, and on other strong feeders it doubled the peak of a crash.
[A move at an agreed instant](../decisions/appointments.md) did not mend it either.
`test_a_strong_zone_drags_no_bus_out_by_spilling_against_a_high_set_point` is the expected failure.
