# A silent zone dropped an opted-out home

**Found by** the outside check of 0a5b6a60, `rule/opted-out-home-abandoned-in-silence`. The home stayed at 1.052 pu for as long as the silence lasted.

**Cause.** In a silence each lane counts on its neighbors' fallback or standby curve. An opted-out inverter has neither.

**Fix.** A guardian whose high ward last said that it gives no help adds that ward's last heard lead to its own strain while it is alone (`sense/wards.py`).
A lead that was heard before the sun came is too small. So it also takes the commissioned margins of its ward and its [row](rows-of-dead-roofs.md), with their curves taken out. A device that is cut to 0 lifts no bus, and says so.
On 200 generated streets with up to half opted out, 65 left a customer out too long before and 52 after. A guardian that shares its bus has no such margin.

**Cost.** The guardian keeps that lead until it hears again, even if the opt-out ends or the sun fades. Nothing is done for a ward on the low side.

**Test.** `test_a_silent_guardian_holds_a_home_that_has_opted_out` in `tests/control/test_changed_devices.py`, and `test_silent_guardians_hold_homes_that_opted_out_before_the_sun_came` in `test_weak_streets.py`. See also the [paired counts](help-that-is-not-given.md#paired-counts).
