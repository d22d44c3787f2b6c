# A large fleet was refused a shared channel

**Found** while preparing `noon:750000` on `fsk150` for a run on separate machines.

**How it showed.** "More than the limit of 20,000,000 pairs of radios lie within 1500 m of each other."

**Cause.** The limit is there to catch places that are not in metres, but it counted the whole fleet. Noon has 50 pairs for each device and the storm 124, so they were refused from 400,000 and 160,000 devices.

**Fix.** The limit is 200 pairs for each device, where that is more.

**Test.** `test_a_fleet_may_be_large_as_long_as_its_radios_are_no_denser`.
