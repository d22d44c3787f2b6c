# The central bound took roofs that take no part for dark

With a third of the roofs of `noon:600` at `takes_part = no`, `compare` gave `central` a spell of 99 s and the default rule 0.9 s. A bound that loses to a rule is wrong.

`central` multiplied each roof's sun and rating by whether it was enrolled. That is right for a retired roof, which the simulator switches off. A roof that takes no part is never enrolled and always produces. `central` now asks `Plant.connected`, as the audit does, for the sun, the rating and its copy of the trip relays. Its spell is then under 10 s.

Its model also gave no vars to an inverter that follows its own curve. With two thirds of the roofs of `noon:300` on IEEE 1547 and without a box, it curtailed 2.80 kWh and broke the harm promise, where the default rule curtailed 0.04. It now takes those inverters' present vars and curtailment as given, and corrects itself each tick as they move. It then curtails 0.04 kWh, uses 16.1 kvarh for the rule's 18.4, and keeps every promise.

The tests are in `tests/launch/test_central.py`.
