# What failed once machines shared no folder

[Changing a running cluster](changing-a-running-cluster.md) was drilled in one shared folder. A later drill gave each machine only the files that the manual names,
and its own `--data` and record (`tests/separate_machines.py`). Times are from a shared machine, with 36 devices.

## Seen on real processes

| what happened | cause | mend |
|---|---|---|
| Two copies of the folder were each prepared again. After a handover of the first, machines took the second's placement without fetching anything, and `handover` said that a host with live devices might be switched off | Placements counted up from the folder's last, so both were number 1 | A placement has the number of its edition, which the grid processes give out once. A grid process also refuses an edition that has passed over its own, since both may have given out one id |
| A grid process on empty data exited with 2 at every start | Its own folder still began with the old placement. It shelved its record, began another, heard of the handover, and found the shelf's name taken | It reads the placement from its record |
| So did one that was prepared again after all machines had been restored | The same shelf's name | A stage that comes again gets the next free name |
| One full disk left every device without a controller until there was room | `handover` asked nobody to write before all had stopped | Each machine first writes to its disk |
| With one host dead in a handover, the other hosts' devices stood still too | The grid process waited `--wait-s`, 60 s, as at a first start | It waits 2 s. With a host frozen, and only the other hosts told to move, they stepped again after 8.7 s |
| Tables with a `duration_s` that was over ended the cluster for good | The grid process refused them and the earlier edition too, and `prepare` needs it running | `prepare` refuses them |

## Found by reading, and then shown by a test

- A `prepare` that was killed before it wrote a new host's credential could not be repeated.
- A drained host that was added again after a rotation kept a void credential.
- An installed device took the zone of its first neighbor, even if new wires had moved that one to another feeder. A pause of its own feeder would have missed it.
- `rsync` leaves a table that the next edition lacks, and the grid process would have run the last edition's switches.
- The manual's `rsync` copied no `next/`, and miscounted the hosts after a drained one.

## What held

A folder and data of 3a68a72 went through an upgrade, two handovers, `split-key` and a rotation. So did orders while devices changed zones, 600 installations cut in two by `prepare` with hosts that span two grid processes,
two `handover` commands at once, and a host or the grid process frozen and then wiped in mid-handover. Five agents in their own folders took a new home, and went back to a backup together.

## What the drill's spell does not show

- The grid's clock stands still while a grid process is down, so a handover's seconds without commands are in the gap, and in no spell. Ticks that a restart skips can split a spell.
- It looked only at devices' buses. It now takes the audit's longest spell at any bus too.
- Every record of the drill has a restart, so the audit mostly says "unproven". That no promise is broken there is no proof that all were kept.
- Standby curves alone hold the agents' street, so its spell says little about control.

## The agents' gap

`--homes 6 --kills 1 --seed 3` failed, with a gap of 11.0 s at a plain restart. The gap goes by `status`, which says `recovering` until a box has its copies of its neighbors' records.
Under the drill's stream of changes that took 1 to 8 s, though a box already acts meanwhile. A second run of that seed also watched the inverters: its longest gap was 8.6 s,
and no inverter was without a command for over 2.6 s. The drill's measure is unchanged, so it can fail again. Why one neighbor's briefing takes so long is not known; its radio budget is a guess.

## A stricter drill

The guess was right. A change of a cut also changes the engagement, so it travels whole, and keeps the radio's budget empty; the briefing's copy waited behind it. The first copy may now overdraw the budget.
In virtual time, the slowest of 24 restarts under such changes fell from 8.0 to 3.1 s. A new box still waits 5 s for neighbors that have not restarted since it came.

Three things had made the drill of hosts weak:

- Its sun went in after 9 s. It now stays for 21 s: in virtual time, 600 devices then have a spell of 22.3 s under `none`, 19.0 s under `ieee1547` and 2.7 s under `corridor`.
- A hole or a new record could split a spell. It now solves every bus at every tick of all records, and counts a missing tick as out of band everywhere.
- It killed only in handovers. It now kills during every command but `engage`, and kills the command too.

At 11,400 devices it then failed, with 10.9 s: the sun came out, the grid process was restarted, and the handover began 2 s later. Each start of a grid process sets its inverters to neutral, which there meant 1.108 pu for a moment.
A handover now waits until each grid process has run for 5 s. [The manual](../../docs/changing.md#measured) has the figures. Four of its five with kills were made before that wait;
the longest spell among them spanned five starts of the grid process in 11 s of its time. Keeping the inverters' outputs through a start was not built: after an old disk, they could lie outside an acknowledged cut.
