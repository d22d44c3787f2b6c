# Attacking the audit

**Problem.** Five ways were known to make a failing run pass: a request that nobody answers, a device that keeps restarting, a load that drifts, a
late creep, and doing nothing in a conflict. Most of them are an excuse without an end. Mending them one by one would not show that no others are left.

## One rule for excuses
| excuse | before | options | chosen |
|---|---|---|---|
| a request | until its commit, so for ever | a window from the request blames a device that gets it late; a window before the commit needs the future | a budget of 3 s and the ramp, spent only while the device is behind |
| a restart | 10 s, and a new 30 s for the whole group | | 3 s and the ramp, for that device; under 0.5 s it is no change of members |
| slower restarts, over and over | each a change of members, as the promise says | ignoring them is stricter than the promise for a single restart | they put the deadline off during their first 30 s only |
| every device excused in turn | right by default | | after 10 s all answer |
| weather in fallback | any move of 0.00001 pu ended the watch | see below | |

**Fallback under drift.** Steady weather may move 0.001 pu a minute. A device that holds its bus at the band's edge, and moves it by 0.005 pu for a ratio of 1, must
follow that with 0.2 of ratio, so a flat 0.05 would set promise 5 against promise 2. A ratio may therefore follow what the outside does to its voltage, at that slope and
only in that direction. A swing needs both directions and a drift pays for one.

## The attack
`benchmarks/audit_misses.py` scripts 15 faults that each break a promise for certain, on the real grid simulator, amid random events of all 17 kinds. Each run has an honest twin with
the same events, which shows that the fault and not the events broke the promise, and catches an audit that is merely harsh. `tests/audit/test_attack.py` runs one seed of each.

Breaches missed, of 40 seeds that were not used while mending (`audit_misses.py 40 1000`):

| fault | 870f34c | 57e1838 |
|---|---|---|
| three of safety, two of durability, pushing away | 0 of 240 | 0 |
| idle in a sag | 10 | 0 |
| one device short of its limit | 19 | 0 |
| idle in a conflict | 21 | 0 |
| one device off the ratio; at times | 38; 35 | 0 |
| swings; creeps | 35; 37 | 0 |
| two of harm | not judged | 0 |
| **in all** | **195 of 520** | **0 of 600** |
| honest twins blamed | 9 | 1 |

The one twin that is still blamed has six outages of most of its fleet in 21 s, amid a conflict. That outlasts the 10 s for which excuses may follow each other, which is the intent.

## What it found in the mended audit
The first 90 pairs found four faults that the tests by hand had not.

- A request's budget was spent only away from both limits, so a device at the *wrong* limit was excused for ever.
- A conflict was sought among the unexcused devices only. With eleven of twelve excused, the last was blamed for serving its own bus.
- A group with a low bus that it cannot move and a high one that it can was asked for +2 and -2 at once.
- One neighbor's restart earned a swinging device five minutes of allowance. A second window of 10 s now looks for swings both ways.

Most blamed twins were the script's fault and the audit was right: it drove a device before its enrollment, ramped from the command after a restart, or let outages overlap until no controller ran.

## On real controllers
Campaign seeds 5000 to 5099 under `schedule`: 12 missed a promise under 870f34c and 13 under the mended audit, counting one that is out of reach in each. Two of them broke harm. One that was unfair before (5014) now passes.

## Sharing nothing with control
The audit has its own ratio table and its own allowance for a lone witness, written another way. `tests/audit/test_independence.py` holds them against numbers worked by hand, and against
control's. Placement is read from the record. For records that have none, the algorithm of 870f34c is kept in `record/first_placement.py` and pinned by a hash made with that commit.
