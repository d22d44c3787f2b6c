# A standing limit of 0 kept a roof dark

**Found by** a tester, on real boxes. It was never released.

**How it showed.** After `limit 0% --standing`, `limit 100% --for 35s` exited with 0, and a roof with default settings stayed at 1 W. Under fdd8c023 it followed both, since a command of 0 is always safe. A utility that allows export only by timed controls would have had no output from such a roof.

**Cause.** By default, [no limit with an end raised `WMax`](../decisions/a-limit-outlives-its-box.md), lest the stored one could not come back once the writes are spent. That does not hold for 0, which a command brings back.

**Fix.** Above a lasting limit of 0, `WMax` rises to the limit in force. A limit that is given ahead is answered as not followed, since a higher one may come first.

**Cost.** A box that dies meanwhile leaves the higher limit, and not 0.

**Test.** `agent/test_power_cap.py::test_by_default_each_limit_above_a_standing_one_of_0_lets_the_roof_produce`.
