# A spill outlasted the roofs that needed it (partly open)

**Found by** the outside check of 0a5b6a60, `rule/retirements-leave-needless-spill`. With 12 of 20 devices retired or cut to 0.1, the rest spilled up to half of their sun for no bus.

**Cause.** The commissioned swing still counted those roofs, so the spill seemed needed and its lease was renewed.

**Fix.** A lane lessens a spill's swing by what it and its neighbors have lost, times the share of its zone that they span, and by half at most (`sense/ratings_around.py`). A device announces a cut or a retirement while its zone spills. The case and its twin pass.

**Tried, and dropped.** A lane with 0.003 pu of room did not renew the lease: the zone still spilled 52% after 30 s. Trusting the swing anew at each such news mended one breach in 280 runs.

**Still open.** Of 280 generated runs with cuts, retirements and opt-outs (seeds from 84000), 17 break a promise before and after; needless spills fall from 6 to 5. A roof ends its spill before its rating falls, so for a second it lifts the voltage, and the zone claims for that. To keep the spill would put its command past the new rating.

**Test.** `test_a_spill_ends_once_most_roofs_are_cut` in `tests/control/test_changed_devices.py`.
