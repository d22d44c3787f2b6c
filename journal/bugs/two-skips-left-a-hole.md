# A grid process on lost data skipped ahead twice, and left a hole in a new record

Found by the outside check of 0a5b6a60, in one of 61 runs of `test_a_handover_outlasts_a_lost_shared_disk_and_a_dead_host`.

A start on lost data takes its time from the record. At a new edition or placement it had just shelved that record, so it began at tick 0 and learned the time from its hosts.
Each saves its tick every 5 s, so each told another. The first skip marks the start of the new record, and any later one is a hole.

The first skip now goes at least to the end of the shelved record, which no host can have passed by a second. That record is opened only if a skip is needed.

Not taken: to wait with the skip until every host has told, since one may stay silent. If the record is lost too, two skips can still leave a hole, which `check` reports.

Test: `tests/cluster/test_changeover.py::test_a_grid_process_that_begins_a_record_skips_once_whatever_its_hosts_have_saved`.

Later, on busy cores, that handover's test failed 4 of 4 times with a hole. The grid process had lost its data, and began at tick 0 before any host that knew better had started.
On empty data it now begins where its shelved record ends.
