# Copies where the radio reaches too few hosts

## Problem
Copies travelled only by radio, and placement deals each patch of the mesh to a team of three hosts. With one of a team gone for good,
no third host was within four hops: copies stayed at two, and changes failed. A zone of one or two devices never had three hosts in reach.

## Options
Weighed by argument; only the last was built.

| option | |
|---|---|
| Larger teams | More peers for every frame, a new placement for prepared clusters, and no help for a small zone. |
| Accept the copies that can be had | Two disks would keep the promise, one would not. And a controller cannot tell a host that is gone from a partition. |
| Move a lost host's controllers elsewhere | Needs somebody to declare it lost, which is a coordinator. |
| **The hosts' own network, to the next four hosts by number** | Hosts are already joined by it. At least two of the four are outside the team. Nobody stores a list, since a search asks the same four. |

The radio goes first, and the backup hosts are asked after 1 s, which is before any wide flood. So the usual change is as it was:
8.0 entries written and 97 messages, against 98.

A backup host stores under an id of its own, not in a controller's share. `simulate` steps each region apart, and a region may have no
controller on that host.

A scenario's silence or partition also cuts a device off from its backup hosts. Otherwise every partition would look harmless to
durability, which it is not for boxes that have only a radio.

Checks slowed to one in 60 to 180 s, which was too late for a lost host. They now come every 30 to 90 s, for 0.27 messages a second
for each changed device in place of 0.14.

## The 404 after a restart
A host stores no installed device; the grid process repeats them. Until then the host denied the name. Waiting a few seconds after a start
would have been a guess, since repeats can be lost and take 10 s with 1,000 devices. A host now asks the grid processes, and denies a name
only if all of them do. That also gave redirects for installed devices.

## The lost host's own records
Only a controller checks its copies, so those of a dead host's own devices were never checked. They stayed on two disks, and on one after the next loss.

| option, weighed by argument | |
|---|---|
| A holder acts when it misses the owner's checks | They come every 30 to 90 s, which leaves nothing of the 100 s. |
| Holders copy to their own backup hosts | A search does not ask those. |
| **A host pings those whose records it holds, and after 30 s of silence hands the records to the silent host's backup hosts** | A search asks exactly those. A wrong guess costs only copies. |

I first meant to send them as ordinary stores. But a store names the version in force and erases the rest, and a holder does not know which that is:
one that holds only a proposal would have erased the real record. Handed-on copies erase nothing.

The drill delivers between any two hosts, and so hid that a holder and the lost host's backups need not be peers. Hosts now link at the first call.
