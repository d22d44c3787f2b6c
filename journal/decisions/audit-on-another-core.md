# The audit on another core

## The problem
`simulate` spread regions over cores, but an imported feeder is one region. On the IEEE 8500 one core stepped the
grid and the controllers and then audited, for over a third of the time, while the others stood idle.

## Options
| option | outcome |
|---|---|
| audit the finished record in slices of time | not built: spells, groups and excuses carry over from second to second, and a light record lacks nine ticks in ten |
| a thread | not built: the audit is thousands of small NumPy calls, which hold the interpreter |
| a process for each promise | not built: they share the solved voltages, and one process already keeps up |
| **one forked process, fed each block through a socket** | it gets the same blocks in the same order, so the result cannot depend on `--jobs` |

The recorder moved with it. A thread there takes up to eight blocks ahead, so that a slow second of the audit does not
stop the simulation. It reads each block in one system call, since a thread that reads in pieces waits for the interpreter after each.

## Measured
IEEE 8500, 3,000 devices, the first 120 s of broken cloud, full record, the rule `schedule`, on a busy 32-core AMD EPYC.
Alternately, three times each; all six summaries were equal.

| `--jobs` | seconds |
|---|---|
| 1 | 20.4, 22.9, 21.3 |
| 2 | 14.1, 16.6, 13.8 |

Over 200 s the stepping process used 26.5 s of processor and the audit's 13.1 s, of 26.9 s on the clock. So the audit is now
hidden, and a third core has nothing to take: each tick of the controllers needs the grid's, and the other way round.

## Why not `ProcessPoolExecutor`
Its workers share one pipe each way. On Debian's Python 3.11.2, the test that kills a worker hung for good in the pool's
shutdown, though it passed on 3.11.7; we saw it only when CI ran in another environment. The pool now uses the same
worker as the audit, with a socket each, so a death is an end of file. Forked workers inherit their tasks and are sent only a number.

## `compare`
It gave each rule a fixed share of the cores. With 3 jobs on `cloud` that took 94 s for 211 s of processor, and the last
third was `central` alone. All rules' regions now go into one pool, the costliest first.

That does not reach the target of 15 s on 4 cores: it took 40 s ([current figures](benchmarks-of-earlier-commits.md#each-command)). That is six
simulations of about 25 s each. Even `none` is not cheap: half of its profile is the audit of its long spells.
Only cheaper simulations can close the gap. Dropping a rival from the table would shorten it, but that is no gain in speed.

## The earlier baseline
Before 870f34c, ratio consensus took 30.6 s (30.4 to 32.3) for `simulate cloud` on one core and 11.8 s on four, and 8.9 s for
`big-zone`, which 870f34c does in 5.5 s.
