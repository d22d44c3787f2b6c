# `validate` asked for four times the capacity on a street that had enough

**Found by** the inventory of fdd8c023 (N14), in [an earlier entry's](few-boxes-lost-all-their-sun.md) list of what remains.

**How it showed.** Two boxes stood among eight roofs on the curves of IEEE 1547. The run stayed under 1.048 pu, and `validate` said that it takes 3.7 times the capacity.

**Cause.** The check took every inverter with no box for neutral.

**Fix.** At each hardest moment they give the vars that they would with their zone at the edge of the band. That is the state that the check asks about, so one estimate serves for every ratio. To bring the curves to rest for each ratio would cost a dozen solutions each.

**Measured** on 120 drawn streets of that kind, a third of them low, against whether a bus was out of band at the end of a run:

| | warned in vain | did not warn |
|---|---|---|
| before | 33 | 0 |
| after | 0 | 3 |

Those three were at most 0.002 pu low, and `validate` does warn that no device sees their bus.

**Left.** The voltage that a warning gives "without control" has those vars in it, and the curves would give more while it is out of band. A zone that is both high and low, the warnings on switchings and regulators, and the estimate of airtime still take those inverters for neutral.

**Test.** `scenario/test_preflight_with_own_curves.py`.
