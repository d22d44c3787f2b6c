# An upgraded box waited for a dead witness

**Found by** a tester. In a pilot that 0.4.0 had built with `install`, an upgraded box commanded nothing while one of its five witnesses was down.

**Cause.** A record of 0.4.0 names no witnesses. That passed for a list that had grown, which needs all of them, and there was no earlier list to go back to.

**Fix.** Such a record [counts as naming the list that 0.4.0 stored](../decisions/one-home-at-a-time.md#after-an-upgrade).

**Left open.** A box whose disk is lost before its first start on this release still needs every witness once.

**Tests.** `durable/test_growing_witnesses.py::test_a_record_that_names_no_witnesses_counts_as_naming_those_that_its_release_chose`, and the last of `durable/test_taking_new_witnesses.py`.
