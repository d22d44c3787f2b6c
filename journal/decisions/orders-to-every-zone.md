# An order to every zone waits for each host's spare time

**Problem.** A band to every zone of 150,000 devices made a third of the commands late on 32 idle cores, and a pause 3 to 8%. [The store's entry](store.md#a-pause-to-every-zone) blamed building controllers anew. That was one of three causes.

| cause | cure |
|---|---|
| New settings built the changed lanes twice and compared all their cells, 22 ms in each tick. And each order was sought among all limited devices | A part that reads a band or a reserve does so in `take_limits`, which is called in place. Only the devices that have changed are looked at. Both together now take 7% of a host during a band |
| To answer about one zone, a host went through all its rows a dozen times, and through each controller's orders. That was 30% of its work during a pause | Hundreds of zones share one look, and alike controllers one state: 21%, with more rounds |
| A host handed on 450 copies in each tick and answered for 25 ms, whatever its cores could bear | Both follow the time since the grid's beat. Copies fill the tick to 50 ms, and answers to 70 |

The pace has a floor, since an order must arrive: 112 copies a tick, and 15 ms for answers. So on cores that are nearly full, commands are still late. With ten hosts of 7,500 on five shared cores, 8 to 27% were, against 16 to 34% without the pace, and a pause took 12 s in place of 9.

An export limit is not paced. With the pace it was in force on 150,000 devices on `wisun150` after up to 16.7 s, where 15 are promised. Without, it took 13.5 s, with 0.08% of commands late. Those are single runs, and the first machine was the busier.

`takes_limits` is not inherited, since a user's kind of `corridor` may read its band as it is built. A test compares every cell with that of a new batch, and so finds any part that forgets.

`benchmarks/operator_load.py noon:150000 0` on 32 Zen 3 cores; two runs each. In the second run after, the machine waited 24 s for its own host's cores.

| | before | after |
|---|---|---|
| pause | 7.8 and 8.5 s; 2.7 and 7.6% late | 8.9 and 11.1 s; 0.02 and 0.12% |
| resume | 7.9 and 7.8 s; 1.8 and 1.3% | 5.9 and 8.4 s; 0 and 3.6% |
| band | 10.7 s; 32 and 33% | 5.1 and 6.1 s; 0 and 0.25% |

A third run, with a gentler first pace, had 0.5% late during a band of 6.0 s. So the target, that none be late, is not met in every run.

## The pause's 5 s are missed

The command waits until every inverter has ramped to neutral. With only three hosts of 7,500, each on a core of its own, it took 5.6 s:

| | s |
|---|---|
| imports, and reading the folder | 1.0 |
| asking, signing and sending | 0.4 |
| until every controller has it | 1.4 |
| until the last has ramped down | 2.8 |

For each 75,000 devices, the command's own counting of names takes up to a quarter of a second in each round. A controller takes 35 to 50 µs for an order, in many small parts, and twice that for its first, which writes a note to its disk.
Next: count by groups of alike controllers in the command, and review each such group once on a host.
