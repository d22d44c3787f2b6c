# Installed roofs made a zone spill

**How it showed.** Ten small roofs at one bus, and the zone curtailed 13% of its sun for good.

**Cause.** Each copied its neighbor's ward, and covered for it as for a dead one.

**Fix.** An installed device has no ward and no other duty.

**Test.** `test_at_any_bus_it_knows_its_own_place_on_the_wires_and_has_no_ward` in `tests/cluster/test_installations.py`.
