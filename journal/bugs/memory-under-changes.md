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

## The launcher's step at the hour

It still stayed 56 MB larger after its first hour, since each live audit began again from the record. That read a second copy of the fleet (11 MB), mapped Parquet's reader (12 MB), and made new auditors in another thread's heap.
Now an auditor goes on, and forgets: its findings count from a seam, as those of a period do. The buses' history is reused too.
With "hours" of 40 s on Harrowmere, anonymous memory went from 208 to 279 MB before, and now stays at 211.

## Old pages stay on disk

| option | verdict |
|---|---|
| Fewer pages | It would refuse clients sooner than the manual says. |
| Search only the pages after a request's `seen_version` | A client that renews that at each attempt would have a change applied twice. |
| Read a page within the step | The checks of copies alone would make some 750 reads a second on a host of Harrowmere, and a slow disk would stall control. |
| **The store's thread reads them, and the registry asks again or leaves word** | Taken. Only this was built. |

A holder keeps its newest three pages of each device. A request, a check of copies or a search brings the others back for 1.5 s, at 2,000 pages a tick.
So with all 512 pages a host can take some 40 changes a second, by calculation. Agents and virtual time keep everything, since a box has few devices and a simulation is short.

| measured on a shared machine | before | after |
|---|---|---|
| bytes for each change on three hosts, by `tracemalloc` over 320 changes to each of 12 devices | 87 | 11, of which 7 are the radio's bounded memory of echoes |
| processor time to open 410,400 pages, a day of re-rating Harrowmere | 13.0 s | 4.9 s |
| peak memory in that | 447 MB | 236 MB |

Of that time, checking checksums without decoding gained 4.4 s, and leaving old pages out as the file is read 3.8 s.

**Not done.** A start still checks the whole file, and a handover reads all of it into memory.
