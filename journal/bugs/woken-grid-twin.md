# A replaced grid process woke, and the hosts dropped an acknowledged installation

**How it showed.** A test of the hosts froze a grid process, replaced it, and installed a device. The old one woke, took another installation under the same id, and won the hosts back while its successor restarted. They all gave way, and the other device inherited the record.

**Cause.** Nothing fenced a grid process, and it called its ledger settled for good.

**Fix.** A host gives way only to a ledger that a majority has synced. A grid process exits if a host that knew it keeps turning it away, or half of them do, and denies no name meanwhile. Every start adds a line to the ledger, as it did among several grid processes; a later line from the hosts then proves a successor, even one that is down and that no running host has seen. That takes up to a second, in which the hosts' own copies refuse what has gone back.

**What failed.** At first the twin with more hosts stayed, or else the one with host 0. A second test replaced a machine with both the grid process and host 0: the old pair vouched for each other. A host that has stood still, and whose grid process is silent, now also goes by its peers. If the only other host loses its disk before the old pair has gone, nothing that it meets knows of the successor; that is still open, with an expected failure in `tests/cluster/test_twins.py`.

No design mends that in whole. While the replacement is silent, the old pair and the empty host have just what they would have after a mere freeze and the loss of one disk, and then they must go on. Once they have acknowledged a change, neither history can be dropped. `test_a_change_of_that_replacement_outlasts_it` pins the loss itself.

**Options that lost.** To start over after every loss of contact would make the survivors wait whenever half of the hosts die. The reservation of epochs does not rise for a successor on a fresh copy of the data.

**Cost.** One line of 28 bytes on each host for each start.

**Test.** `test_a_replaced_grid_process_that_wakes_stops_and_undoes_no_installation` in `tests/cluster/test_grid_waits.py`, and `test_a_replaced_grid_process_that_wakes_beside_its_successor_exits` in `test_grid_mishaps.py`.
