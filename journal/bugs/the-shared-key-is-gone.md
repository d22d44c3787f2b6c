# An upgraded folder ran on one key, without TLS

**Found by** the outside check of 0a5b6a60, in the manual (S5 of its inventory). A folder from before 0.2.0 went on so until somebody ran `split-key`. It also ignored `--token`.

**Cause.** That mode was kept so that such a folder needed no step.

**Fix.** The mode is deleted. Processes and commands refuse such a folder, and name the step. To split it at a start was rejected: each machine has its own copy, and would make another `operator-key`.

**Cost.** One more step in an upgrade that already had to stop all machines together.

**Tests.** `test_an_earlier_releases_folder_is_refused_until_its_key_is_split` and `test_a_box_refuses_the_shared_key`. The tests of released folders split them first, and find every change.
