# Preparing again dropped a corrected nominal voltage

**How it showed.** A test of the tools corrected `nominal_v` in the boxes' table from 230 to 240, and a bus's `kv`. The files kept the old voltage, so a box would read 240 V as 1.043 pu.

**Cause.** A value that equalled the bus's was taken for "the table says nothing", and whatever the earlier file held for an installer's edit, even if `prepare` had written it.
The reverse went wrong too: any other value in the table undid a true edit.

**Fix.** `cluster.json` notes what the table and the bus said. A file that still has that follows them. An edited one stands, with a warning, until the table's value changes.
A folder of an earlier release has no such note: there the file stands, with the warning. At first the table won there, and a test of that fix showed an upgrade that undid an installer's 208 V, so that the box no longer drove.

**Tests.** The three after `test_an_installers_settings_outlast_preparing_again`, in `tests/durable/test_agent_upgrade.py`.

**A second pilot was taken for the first,** in the same test: both had a `solar1` at `192.168.1.20`. An inverter's address now marks a box only within a scenario of the same name,
and the refusal says what to do with other boxes. The test is `test_boxes_of_another_scenario_are_not_known_by_their_inverters_alone`.
