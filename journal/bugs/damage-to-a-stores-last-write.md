# Damage to a store's last write passed for a power cut

SQLite takes a bad last frame of its log for a torn write, and drops it. We found damage only by a sound frame after it, so the last write was lost with no `store_damaged`.

The obvious mend is a second mark that is synced after each commit, which would double the syncs of every change. But the mark need not be synced: any note that is made *after* the sync is true whenever it survives.
SQLite already makes one. Its index, the `-shm` file, counts the log's frames and is updated after the sync. A start now reads that header before SQLite makes a new one, and calls the log damaged if it lacks a frame that the index counts. Writing costs nothing more.

The index reaches the disk when the kernel writes it back, within about 30 s by Linux's defaults. Damage to a write in those last seconds before a power cut still looks like the cut, as it must.
