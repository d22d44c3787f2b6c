# Preparing again missed a changed rating, and dropped a revert time and the rule

**How it showed.** A test of the operator's tools held "Preparing again" against the program. With the boxes' files moved away, a doubled rating was accepted, and an acknowledged 5 kVA became 10.
An installer's `revert_s = 2` became 3, and boxes prepared with `--control ieee1547` went back to the default rule.

**Cause.** Ratings were compared only with files that were still there. The longer of two revert times won, in case polls had slowed. `--control` had its default whatever the folder said.

**Fix.** `cluster.json` keeps each box's row, rating and neighbors. A folder of an earlier release has none, so it is refused without its files. The revert time rises only if polls have slowed. The rule stays until another is named.

**Test.** `test_a_rating_is_known_although_the_files_were_moved_to_the_boxes` in `tests/agent/test_boxes.py`; the two `test_so_does_` tests of the revert time and the rule, and `test_a_box_of_which_nothing_is_known_without_its_file_is_refused`, in `tests/durable/test_agent_upgrade.py`.
