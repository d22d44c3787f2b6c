# Spills ring with real meters

**How it showed.** With meters polled once a second and slow inverters, a zone that needed a deep spill dropped it every 10 to 30 s and went to 1.06 pu each time.
Of 25 such zones, 2 broke the voltage promise before the change that ends spills sooner, and 7 after it.

**Cause.** A zone may try doing without a spill once in 20 s, and sooner after a shock. A polled meter shows the zone's own try as one jump, which passed for a shock.

**Fix.** Only a lane that responds within 0.5 s may skip the rest. Then 2 of the 25 break it again.
`test_with_real_meters_a_zone_does_not_keep_trying_to_do_without_a_spill_that_it_needs` shows it.

**Wrong guesses.** The quicker release of an idle spill, the shorter hold of its claims, and the new test for stuck meters: it rang without each.
