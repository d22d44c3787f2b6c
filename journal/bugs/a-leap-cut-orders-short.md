# A leap of the ticks cut orders short

**What happened.** A site was down for 50 s, and returned before its link to the other grid processes. A pause of 45 s was given there. When the link healed, its grid process skipped ahead to the common beat, and the pause ended after 3 s.

| option | why not |
|---|---|
| never skip | Hosts that two grid processes share step on the later tick, and the record has one clock |
| guess the beat from the wall clock at a start | A fleet that was stopped for a night would skip the night |
| time hosts' orders by wall clocks | The audit and a scenario's orders go by ticks |
| **hosts note the leap** | |

A host sees ticks advance by more than its own clock does. It files the leap in the store for each zone that has a timed order, so a host that restarts or loses its disk agrees. The grid process gives those orders again in the record, for the time that is left.

**A trap.** A host that was frozen reads an old tick, and then the present one. That looks like a leap, and would have prolonged a whole cell's orders. So a leap counts only beyond the earliest that any tick has ever come.

**A leap that nobody saw.** With the cell's hosts down as the link healed, a pause of 120 s lost 43 s on real processes. A grid process now keeps its own beat until most of its hosts have answered for 3 s, and have answered the last tick.
The first version counted answers by the second. Hosts that died within that second still passed for witnesses, and the pause lost as much.
A host also noted a leap only for the zones of its own controllers, so a zone whose hosts were down lost it. It now does so for every zone of its store that has an order with time to come.
A host could also compare ticks with its wall clock across a restart. That was not built: one host that boots with a wrong clock would prolong a whole cell's orders by its time down.

**A cell that boots as a whole.** Its grid process took the others' beat before its first tick, where no host could see the leap. On real processes, a pause of an hour lost the 12 s that the cell had been behind.
A grid process now saves whether a process of another cell may be ahead: that is so from its start until it has heard and joined each one's beat. If it starts on such a save, it goes on from its own tick, and leaps once its hosts watch. Its time down then counts as part of the leap, which only prolongs an order.
Saving the wall clock would tell the two apart, but a machine often boots with a wrong one.
The guard had also been off in every cell with several grid processes, which is the layout that `run` takes for 150,000 devices. It now follows its own cell at once, and guards against the others.

**Left open.** Hosts that all die in the second of the leap have not saved it. An order that was given before the site went down is prolonged too, as under a single grid process, whose time stands still. An export limit that was given by hand is not given again in the record.

**Tests.** `tests/orders/test_skipped_time.py`, `tests/cluster/test_dark_cells.py`.
