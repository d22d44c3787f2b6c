# `upgrade --data` exited with 2 on a host that was yet to be added

**Found** by outside testing, as a lead.

**How it showed.** It said that the folder held no host's data, and did not make the machine ready.

**Cause.** Such a host has claimed its folder, but has no store yet.

**Fix.** It has nothing to convert, and the command goes on.

**Test.** `tests/cluster/test_upgrade_of_a_new_host.py`.
