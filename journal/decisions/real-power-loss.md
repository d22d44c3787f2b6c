# Real losses of power

## The question

Does every acknowledged change, installation and order outlive a true loss of power, of one machine or of all at once?

One machine cannot answer that. A killed process leaves its unsynced writes in the page cache, so a missing sync never shows, and the
simulated disks only test the syncs that we thought of. No loss of power has been real since the registry was reworked, and since then
came the ledger's new format, facts, orders, credentials, changes in bulk and the rolling record. Separate machines also have their own clocks.

The smallest cluster that answers it has six hosts, so that two can be down while changes go on, a grid process, and an operator whose machine stays up.

## The runs

Eight virtual machines with an MTU of 1,500, at f46ba7d: Harrowmere with real meters on `fsk150`, a sun step every 90 s, and
`benchmarks/busy_operator.py`. A loss of power drops every write that was not synced. Clocks were set 7 minutes ahead and 3 hours behind,
and one was put back by 20 minutes during a run.

| | hosts only, 520 s | the grid process too, 420 s |
|---|---|---|
| faults | five single hosts and twice all six; disks held to 300 operations a second; a cut for 60 s; one disk emptied | all six hosts nine times, the grid process six times; a host's disk emptied, and later the grid process's |
| changes, installations and orders acknowledged | 1,969, 115, 173 | 2,007, 113, 149 |
| lost, counted twice, or contradicted by a later status | 0 | 0 |
| devices that lacked an order at the end | 2 of 11,515 | 0 |
| the audit | safety and durability kept; longest spell 7.0 s; time unproven | could not read the record |

So the answer is yes. The runs found three other faults.

1. **A loss of the grid process's power destroyed a full record.** Pieces were renamed without a sync, so their names survived and their
   content did not, and one empty piece made `check` refuse it all. A torn line in the folder's list also swallowed the next one, so each
   restart set `run.json` aside. Writers in real time now sync each piece, and whatever is appended begins on a new line. A record that
   rolls had taken such a piece as a hole, but could lose a light piece whose detail was already deleted; that is synced too.
2. **Installations made 3% of commands late on a shared channel.** Each made every host sort its several hundred thousand links again in `np.isin`,
   although they were in order: two thirds of the cost of an installation. All earlier bursts had been timed with no channel.
3. **Two controllers on the emptied disk lacked some orders** 72 s after their return, and one still after 110 s.

Only a real loss of power can show that the first is mended, so the second drill was run again on such a cluster.

At 79e5821, in 240 s, the grid process lost power five times and all six hosts four times, and each kind once lost its disk. All 1,321 changes, 82 installations and
86 orders held, and every device had its zone's orders 70 s after the disk was emptied ([that mend](../bugs/pause-lapses.md)). `check` read the record, named its holes and called
the promises unproven, as it should. No 10 s between restarts had over 0.3% of commands late.
