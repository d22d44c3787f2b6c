# Getting copies over a lossy radio

## Problem
Two other hosts must sync a record, and 99% of changes must be acknowledged within 2 s, where a round trip takes up to 0.8 s and
fails 36% of the time. Between changes there must be next to no traffic and no writes.

## Choices
**Broadcast to all neighbors, not to two chosen ones.** Any two hosts will do, so the first two answers win and nobody stores a list of
holders. It costs 8 entries written for each change where 3 would do. Changes are rare, and the spare copies survive the loss of
single controllers' disks. Chosen holders were not built.

**How often to call.** `python benchmarks/registry_costs.py latency` runs each variant on 3,000 requests:

| calls apart | raising a rating: p99 / most | messages for each change |
|---|---|---|
| 0.5 s | 1.4 / 2.3 s | 80 |
| **0.2 s** | 1.1 / 1.9 s | 98 |
| 0.1 s | 1.0 / 1.1 s | 127 |

**Aim 1% inside a new rating.** A lagging output only nears its set-point, so at the limit it is inside only once rounding says so.
With every device at its limit, a cut to half took 2.9 s at the median and 3.8 s at p99 when aiming at the rating itself, and 1.6 and
2.3 s when aiming at 99% of it. My first benchmark showed no difference at all: in the noon step nobody is at a limit.
That case misses 2 s, and a retirement from the limit takes up to 3.8 s. The ramp limit sets that, and safety comes first.

**Ramp while copying, but give up after 3 s.** Waiting for the copies first would add their 0.6 s to every cut. Ramping for as long as
the request is repeated would leave an island derated by a change that it cannot make.

**Repair.** A holder cannot tell an old disk from a current one, so owners must check. Checks begin 3 s after a change, when an old
disk can matter, and slow to one a minute. An empty disk is known, so it is announced. Announcing every restart would have made
30,000 deliveries for one host of Harrowmere, to no purpose.

## Wrong guesses
- A quiet hour wrote 327 entries on 300 devices. A check went to 4 hops after two unanswered calls, which bad luck alone often gives,
  and every such flood left new copies. It now goes wide after eight calls, and the hour writes none.
- I thought a writer thread was enough to keep the disk and the loop apart. But SQLite gives up the interpreter at every statement, and
  beside a busy loop gets it back only 5 ms later. A test of 2,000 entries took 13 s. With many rows to a statement it takes 1.5 s.

What sustained changes did to all this is in [registry-load.md](registry-load.md), and copies beyond the radio in [backup-hosts.md](backup-hosts.md).
