# A handover could leave a record with one copy

A lead of the outside check of 0a5b6a60. A device's new backup hosts fetched its record only from its former host. If that had lost its disk, they got none, and a stopped controller sends none later.

They now ask all its former holders, as its new host does. With 40 hosts shuffled onto 40 others, that left 5 copies of each record, where there had been 1 to 5. With 13 there had been at least 3.

**Cost.** More hosts wait up to 3 s for a former holder that is silent.

Test: `tests/cluster/test_editions.py::test_a_handover_leaves_three_copies_of_a_record_whose_controller_is_stopped_and_has_lost_its_disk`.
