# A guess of a pause waited for hosts that were gone

**Found by** a review of [the orders' quorum](quorum-waited-needlessly.md), and by testers on real hosts. No order had to be in force for any of these.

| how it showed | cause | fix |
|---|---|---|
| After lost grid data, with most hosts given up, a restarted host stayed neutral. 0a5b6a60 controlled | hosts did not know of `--give-up` | the grid process tells them how many it goes on without |
| With 2 of 7 hosts dead, a restarted member regulator waited (1.06 pu), and a section that had left a paused zone stayed paused (1.09 pu) | both needed all hosts but one | unless the disk is empty, they need what a missing curve needs |
| The same section, while another region's grid process was down | a host with no measurements answered nobody | it answers between steps, also before it has heard two peers |
| A machine that was upgraded in a pause stayed neutral after the resume | no disk could bear out "some pause", and 0a5b6a60 never answers | a pause in force does |

`Grounds` now says how strong a doubt is. Only a mark, which shows that an order was in force, always needs the quorum. Giving up hosts never overrules one.

The weaker rule became stricter in one way: every host that answers greetings must have answered. Before, the first answer from a host that had missed the pause ended the doubt, so two old disks suspended it.

**Not taken.** Sending the numbers of the given-up hosts needs a new kind of datagram, so their count rides in a field that 0a5b6a60 reads as a flag. Making every start wait for the hosts in reach would stop control for the whole of an upgrade.

**Left open.** If the host's disk is old, the grid's data is lost, and both other holders are out of reach, nothing shows the pause. To wait there is the first row's bug.

**Cost.** During an upgrade, lost grid data keeps an upgraded host neutral until all others but one are upgraded.

**Tests.** `tests/orders/test_catching_up.py`; `test_a_lone_host_controls_again_beside_lost_grid_data_once_the_others_are_given_up`, on real processes.
