# Further attempts on old disks and replaced hosts

Each of these stays open, with its expected failure or its line in the known issues.

## A pause through an old disk and old grid data

The host's disk and its inverters agree that there was no pause, so it is in the very state of a host that restarted before the pause was given.
We let every restart begin in doubt, until a quorum has answered. The expected failure then passed, as did that of two hosts which missed a pause.
But a battery that restarts in silence no longer helped, and a lost opt-out idled other hosts (`orders/test_missed_orders.py`, 2 failures of 35). That trades a loss which takes three faults for a loss of droop after one.

## A superseded, lower limit on an old disk

We let a controller in doubt follow only the limit that its inverter shows. The expected failure passed, and so did the other 28 tests of `orders/test_limited_runs.py`.
It was not kept, by reading and not by a run. A sound disk is in doubt too if the grid process's data is older than the last 256 tables, and the inverter's limit is then the outdated one. One fault would lift an acknowledged limit, where today one fault curtails too much until the host hears a peer. `status` shows what is commanded.

## A replaced host's notes of its devices' homes

A thief and the rightful host signed with the same key, and the inverters took their restraints from that host too. So nothing that the replacement can read tells a false note from a true one.
Both ways of doing without the notes [have been tried](../bugs/a-replaced-host-dropped-an-inherited-pause.md). A mend needs the operator to sign what each device inherits, at the handover. That was not built.

## Replaced limits in the history

Zones forget them on purpose: a limit every 5 minutes is 2,016 a week, which every new box would have to hear by radio. `orders --history` now says that it leaves them out.
