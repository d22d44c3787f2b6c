# The central bound took roofs that take no part for dark

With a third of the roofs of `noon:600` at `takes_part = no`, `compare` gave `central` a spell of 99 s and the default rule 0.9 s. A bound that loses to a rule is wrong.

`central` multiplied each roof's sun and rating by whether it was enrolled. That is right for a retired roof, which the simulator switches off. A roof that takes no part is never enrolled and always produces. `central` now asks `Plant.connected`, as the audit does, for the sun, the rating and its copy of the trip relays. Its spell is then under 10 s.

Still open: its model gives no vars to an inverter that follows its own curve. It should then ask more of the members than is needed, so its effort is no tight bound there. That was not measured.

The test is in `tests/launch/test_central.py`.
