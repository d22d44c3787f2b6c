# A host's death on a full disk ended a run

Found by the outside check of 0a5b6a60 (`lasting/run-ends-on-full-disk`). The launcher could not note the death in the record, and the error ended it with all its processes.
Its events now wait in their order until there is room.

Test: `tests/cluster/test_changeover.py::test_the_launcher_keeps_an_event_until_the_disk_has_room`.
