# A partitioned `devices.parquet` was refused

**Found by** the outside check of 0a5b6a60.

**How it showed.** "Has no column device", for a table that was written again, partitioned by it.

**Cause.** Such a column is only in the folders' names.

**Fix.** They are read as text, so that `007` and `7` stay two devices.

**Tests.** `record/test_partitioned_table.py`.
