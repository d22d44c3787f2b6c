# A start on a current disk waits for no quorum

On hosts, [the store](store.md) has replaced this, and its model.

**Problem.** Two hosts of five are down while a pause is given. They return while the three that have it are down, and command.

**Tried.** Every start waits for the orders' quorum, which meets any three holders. `noon:60` on five hosts, with the source at 1.045 pu in the last three rows, which last 70 s and have no pause:

| | today | with a quorum at each start |
|---|---|---|
| the case above: of 24 devices, those that act in the pause | 24 | 0 |
| two hosts are dead, and the other three restart: the longest spell | 0.9 s | 57.9 s, to the end |
| the same: bus-seconds out of band | 123 | 6,509 |
| one host restarts in an island: of 12 devices, those that never droop | 0 | 12 |

**No rule keeps both.** The two see just what they would if three hosts had died and no pause had been given: their disks are current, their inverters say so, and nobody answers. Promises 2 and 5 then have them act.
The promise on orders binds one that was down only once it hears a neighbor that has the order, and the answer to `pause` names it as silent, and as perhaps holding its curve. So we keep today's rule.

| other option | why not |
|---|---|
| acknowledge on most hosts, and start on most | the smaller side of any cut still never droops after a restart |
| acknowledge only on all hosts | one dead host then denies a crew its pause, and its inverters follow their curves all the same |
| have the grid process tell a starting host | it stands for the inverters, which nobody reaches while their controller is down |

**The model.** `benchmarks/models/host_orders.m` follows one host through any number of starts on kept, old and empty disks, while any of the others are silent. It leaves out resumes, hosts that are given up, the warning of a host that has lost a pause, and upgrades.

| constants | result |
|---|---|
| as they are; also 3, 4 and 7 hosts, and zones on 2 or 3 of them | no host ever acts under an acknowledged pause that it has obeyed (727,510 states for 7) |
| `OWES_ALL` | fails: the case above |
| `OWES_ALL`, `START_QUORUM` | that holds, but a current disk waits |
| `GRID_LOSES_DATA` | fails for 5 hosts, and holds for 3 |
| `GRID_LOSES_DATA` without `WEAKER_RULE` | holds |

The fourth takes lost grid data, an old disk, two other holders that are down, and a host that missed the pause. Without the weaker rule, lost grid data beside two dead hosts [stopped all control](../bugs/quorum-waited-needlessly.md), which takes far less. So that stays open too.

**Tests.** The expected failures `test_two_hosts_that_missed_a_pause_do_not_command_while_all_that_had_it_are_down` and `test_so_does_it_while_it_hears_only_hosts_that_missed_the_pause`.
