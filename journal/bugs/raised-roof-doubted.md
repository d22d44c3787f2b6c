# A raised roof doubted its own meter

**Found by** the outside check of 0a5b6a60, `rule/raised-roof-is-doubted`. After a threefold raise, a home was over the band for 39 of 90 s.

**Cause.** How far a meter may lead its neighbors was commissioned once, from the first rating. The true lead was beyond that, so no sun was spilled for it.

**Fix.** Each further multiple of the rating adds the wires' allowance to the lead that is believed (`sense/raises.py`). The lead for which sun is spilled keeps its cap of 0.03 pu, so a roof that leads by more is still doubted.

**Cost.** A bad sensor on a raised roof is believed that much further.

**Test.** `test_a_raised_roof_believes_its_meter` in `tests/control/test_changed_devices.py`. The case and its twin are now out for 0 s. See also the [paired counts](help-that-is-not-given.md#paired-counts).
