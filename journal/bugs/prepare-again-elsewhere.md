# Preparing into another folder still began a new cluster

With new addresses for all boxes, or an `--out` that was not beside the earlier folder, `prepare --agents` made a new cluster in silence. Agents that were started by
the printed commands then had new data folders, and no cuts.

Boxes were known only by name and address, and sought only beside `--out`. Their inverters' addresses now count too. An earlier folder beside the boxes' table is a refusal,
since an agent that starts elsewhere cannot find its data.

Left at first: if the table has moved too, or both addresses of every box are new, `prepare` cannot know. An agent that is given its old data then refuses, and says how to keep it.

Tests: `tests/durable/test_agent_upgrade.py`.

Later: an earlier folder whose `addresses.txt` had lost a line, as for a dead box, was taken for some other folder. Preparing into it was refused with "choose another name",
and that began a new cluster. Its settings files alone now identify it. Test: `test_boxes_are_known_by_their_settings_files_alone`.

The outside check of 0a5b6a60 listed what was left (L12). `prepare` now notes, for this user, where each scenario's folder had its boxes prepared, and refuses to begin another cluster for it without `--new`.
Asking for `--new` at every first `prepare` would have broken each script that follows the manual, and would soon be typed from habit. On another machine, or with the scenario moved too, it still cannot know.
Test: `test_a_scenarios_boxes_begin_a_new_cluster_only_when_that_is_asked_for`.

A missing or empty `cluster.json` led the same way. That is now refused, and the message names the file. Test: `test_boxes_whose_cluster_file_is_damaged_do_not_begin_anew`.

A moved scenario, another user and a folder of 0.2.0 were still left. `prepare` now also looks beside the scenario's folder, and notes each box by name and address, unless that is on loopback.
What remains has no trace that it could read. Calling the boxes was weighed, but they may be off, and a new cluster has no key that theirs would answer.
Tests: `test_boxes_of_an_earlier_release_begin_no_new_cluster_when_their_table_has_moved` and the two after it.
