# A scenario of one's own lost the feeder's source voltage

**How it showed.** 1.0 pu in place of 1.03, so a broken promise was kept.

**Cause.** The default of source_pu also applied to imported tables.

**Fix.** There it is the feeder's own, from circuit.npz. An import by 870f34c holds it only in its scenario.toml, and it is taken from there.

**Test.** `test_a_scenario_of_ones_own_has_the_feeders_source_unless_it_says_otherwise` in `tests/opendss/test_days.py`.
