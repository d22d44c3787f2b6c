# Vars for a guard took a tenth of the sun

**Found by** a tester, with generated zones whose roofs have as many kW as kVA, or more. They lost 6 to 10% of their sun, with no bus below 0.955 pu.

**Cause.** The rule took all headroom for free. But in bright sun such a roof gives up kW for its vars.

**Fix.** Commissioning finds the ratio up to which a zone's vars cost under 4% of its sun, and the sun from which all of them cost more (`commissioning/costly_vars.py`).
In such a sun the rest is a reserve on both sides: it keeps a spill's thin guard, and its slack goes at once. A battery goes by the sun that its neighbors tell.

**Cost.** Such a zone then holds its worst bus 0.0012 pu inside the band, not 0.012.

**Left.** Near a source the roofs' vars do next to nothing for the bus that sets the ratio, so the loss counts as needless although that ratio is needed. The setting follows no raise or cut.

**Test.** `test_vars_for_a_guard_leave_filled_roofs_their_sun` in `tests/control/test_unlike_devices.py`. See the [paired counts](margins-by-measured-output.md#paired-counts).
