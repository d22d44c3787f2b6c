# `--reseed` was taken in an unfinished handover

Found by the outside check of 0a5b6a60, as a lead from the source. No loss was reproduced.

**Cause.** A reseed waits only until the present holders deny the record. In a handover its copies may lie on a drained host that has yet to answer.

**Fix.** A host that has yet to fetch answers any reseed with "try again", and names whom it waits for.

Test: `tests/cluster/test_changing_faults.py::test_no_record_is_reseeded_while_a_handover_has_yet_to_fetch`.
