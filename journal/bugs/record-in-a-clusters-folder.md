# A record replaced a prepared cluster's scenario

**How it showed.** A review of the operator's tools suggested it. `simulate noon:20 --out` the folder of a cluster of `noon:12` replaced all four files of its `scenario/`.

**Cause.** fairvolt had written those files, so it took them for an earlier record's.

**Fix.** Only a cluster's own grid processes may begin a record there.

**Test.** `test_no_record_replaces_the_scenario_of_a_prepared_cluster`.
