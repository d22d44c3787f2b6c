# A grid process's disk failed, and no alert fired

**Found by** the outside check of 0a5b6a60: `clients/grid-disk-fails-unalerted`. Every change waited, and nothing was pending after 100 s.

**Cause.** Grid processes had no metrics, and hosts counted only the failures of their store of records.

**Fix.** `disk_failed_writes_total` also counts those of every `Saver`, and grid processes serve it and are scraped. The recorder is another process, and its failures are only logged.

**Test.** `test_a_grid_process_shows_that_its_disk_fails`.
