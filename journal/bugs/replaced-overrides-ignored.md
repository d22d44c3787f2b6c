# Overrides that a program replaced were recorded, but not applied

**Found** by a tester: a sweep of set-points with `dataclasses.replace` gave one result for all.

**Cause.** `as_if_loaded` redid links, zones and members, but not overrides.

**Fix.** It applies them to the feeder as shipped, as loading does.

**Test.** `test_overrides_that_a_program_replaces_are_applied_or_taken_back`.
