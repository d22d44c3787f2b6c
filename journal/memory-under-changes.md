# Hosts grew with every change

**Showed.** A host grew from 114 to 158 MB over 80,000 changes. In a real hour on Harrowmere the launcher peaked at 760 MB, from 509.

**Cause.** By `tracemalloc` in virtual time, on three hosts together, in bytes for each change:

| what | before | after | mend |
|---|---|---|---|
| a device's hashes of old ids | 711 | 17 | one sorted array, for two sets of Python objects |
| the bodies of its pages | 82 | 20 | all holders in a process share one object |

Each device also sent all its pages to its backup hosts every minute, so that traffic grew without end. The gap now grows with their number. A restart still has all checked at once.

At the hour, all twelve regions of the live audit began again together, and each held 10 s of blocks meanwhile. They now take turns. Within an hour, only the dashboard's series grow, by 311 bytes a second for each region.

**Measured.** Three real hosts with 600 devices, all re-rated 320 times, on a shared machine. One host's resident memory, in MB:

| changes | 0 | 38,400 | 115,200 | 192,000 |
|---|---|---|---|---|
| before | 165 | 217 | 235 | 241 |
| after | 166 | 200 | 206 | 208 |

The first step is bounded: records fill up, SQLite's caches warm, and the last 30 s of writes are kept. I had also suspected the rare full collections of garbage, but a forced one found nothing.

In [the real hour](../docs/no-end.md#measured) the launcher now peaked at 518 MB, but stayed 56 MB larger afterwards. A new start reads a second copy of the fleet from the record, which is my guess at the cause.
With "hours" of 40 s, its anonymous memory went from 222 MB to about 305, 320, 325 and 327, so the step does not repeat. No second real hour was run.

**Not taken.** Pages still lie in memory, so a host grows until each device has its 512. Pages on disk alone need reads that the pure step cannot make.
Fewer pages would refuse clients that send no `seen_version` sooner than the manual says.
