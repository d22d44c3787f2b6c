# A battery pushed the next phase out once the roof beside it was raised or opted out

**Found by** a review of [the hold for the next phase](another-roofs-sun.md), and the opt-out while mending that. A customer fell to 0.940 pu who would have been at 0.958 with no control. After a cut, the battery held back too much.

**Cause.** It counted on the roof's commissioned vars. And an opted-out roof told a sun of 0, since an order leaves it no reach.

**Fix.** Commissioning says what the vars of each roof that it hears do to that customer. The roof's frames already tell what share of them it gives. A cut counts only while that news is fresh, and a raise until it is taken back. An idle roof tells its true sun.

**Tests.** In `tests/control/test_next_phase.py`: `test_it_holds_back_further_once_the_roof_beside_it_is_raised`, `test_it_gives_what_it_can_beside_a_derated_roof` and `test_it_does_not_take_an_opted_out_roof_for_a_dark_one`.

## What failed on the rest

- Keeping 0.009 pu in hand, not 0.005, ended the harm [once the next phase has lost its roof](next-phase-loses-its-roof.md). But six other tests then failed, as the battery gave less than its customer could bear.
- At EPRI ckt7's high noon, one roof's spill lifts the next phase by 0.023 pu. Held to half of its share, or to none, it broke voltage, with buses at 1.060 and 1.070 pu, and a bus was still pushed to 1.061.
