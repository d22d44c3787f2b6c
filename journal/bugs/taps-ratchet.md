# The guard ratchets the taps

**How it showed.** On the IEEE 123 in broken cloud, the default rule broke voltage and fairness, where no control keeps every promise.

**Cause.** The taps rise under each cloud. When the sun returns the zone absorbs to keep its guard of 0.01 pu, so the regulator never sees a reason to come down.
The ratio reached -1 at 1,170 s, and a tap at 1,512 s found no headroom left.

**Fix.** The guard shrinks to 0.003 pu as the ratio's mean goes from 0.4 to 1.
`test_a_zone_that_lastingly_spends_its_headroom_yields_its_guard_to_the_taps` shows it: the old rule rests at 1.039 pu there.

**What failed.** Yielding from a ratio of 0 left J1's noon unfair in three seeds of three. [Wound-up taps](wound-up-taps.md) has the later, quicker yield of strong zones.
