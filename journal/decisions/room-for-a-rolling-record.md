# Reserving room for a rolling record

Another program that fills the disk leaves a hole in a rolling record. I tried a file of 12 MB that is allocated at the start, and given up a megabyte at a time when less than that is free.
240 devices wrote 120 s on a tmpfs of 80 MB, which was filled after 40 s. Ticks recorded, of 1,200:

| the other program | today | with the reserve |
|---|---|---|
| fills the disk once and fails, as a copy does | 400 | 1,200 |
| takes whatever comes free, as a log does | 400 | 400 |

It is not in the product. It helps only against the first kind, and only if that writes faster than the reserve is given up. The trial also left out the sealer, another process, which needs room for each period before it can free any.
To hold room against the second kind, every file would have to be written over one that is already allocated, the accounts and `run.json` too.
A partition or a quota of the record's own does all of that, and the manual now says so.
