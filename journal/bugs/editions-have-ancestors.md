# An edition has an id, and knows those of its ancestors

Found by the outside check of 0a5b6a60 (`upkeep/restore-then-add-host-undoes-changes`). After a restore of the whole cluster, adding a host again undid all 36 changes made since.

An edition was only a number. The restored cluster gave out 1 again, so the added host's data of the dropped history passed for a finished handover, and its records outranked the acknowledged ones.

Each edition now draws an id, and `cluster.json` lists those of its ancestors. A process notes the id with the number.
- A host that the edition adds sets any earlier data aside. Nothing rests on it.
- Any other process refuses data of another history. It could set that aside too, but it cannot tell whether the data or the folder is the wrong one, and a wrong folder on every machine would empty every disk.
- `handover` and `prepare` take no word from a machine of another history.

The folder's format is now 3, so that 0a5b6a60, which would note no id, refuses it. Editions of format 2 have the empty id and run as they are. The list grows by about 25 bytes with each edition.

Tests: `tests/cluster/test_changing_faults.py` (the restore, and a sample that 0a5b6a60 left in mid-handover) and `test_changeover.py::test_data_of_another_history_is_refused_though_its_edition_has_the_same_number`.
