# Only what has changed crosses the wire

**Found by** outside testing: `checks/by_hand.py`, and a run on 25 machines in which over 90% of commands were late.

## The problem, and its limit

A measurement and an answer are 72 bytes each, and 18 fit a datagram. A grid process of 37,500 devices therefore sent 2,100 datagrams in each tick and read as many.
A launcher hides that with datagrams of 60 kB, and loopback hides it by joining them. With neither, the profile of a tick had 31 ms of receiving, 12 of sending and 9 of physics.
A datagram cost 14 µs to read and 6 to send, and a third of that was its MAC. A cell put 121 MB/s on the wire.

Even a compiled receive with batched calls would have left the bytes. On borrowed machines, a tunnel carries a few hundred Mbit/s on one core, so the bytes had to go first.

What a row holds that is new was measured on one host's rows in `noon:11400`, in 4-byte words of the row's 18. The tick itself is left out.

| | differ from the row before | differ from the last tick's | bytes that differ |
|---|---|---|---|
| measurements, real meters, working | 8.4 | 1.6 to 2.1 | 4.3 to 5.2 |
| measurements, ideal meters, working | 8.4 | 3.1 to 4.2 | 6.5 to 10.7 |
| answers, working | 5.7 | 1.5 to 2.7 | 2.1 to 5.7 |
| either, at rest with real meters | 3.9 to 5.1 | 0.35 to 0.5 | 0.7 |

So the least that could be sent without entropy coding is about 5 bytes a row, before saying which bytes they are. A measurement's two bytes of padding changed too: they were whatever the heap had held.

## The options

| option | bytes a row | why not |
|---|---|---|
| Differences from the row before, as frames have them | about 37 | It needs no state, but only halves the traffic |
| Only the rows that changed | 52 to 72 | Nearly every working row changes in some word |
| XOR with the last tick that arrived whole | 12 | With 1% of loss, a train of 35 datagrams is whole in 70% of ticks, and the receiver must keep several ticks |
| **The present value of each word that changed since the receiver's report** | **12** | chosen |
| The same, with a mask for each column of 16 rows | 9 | Not built. The wire was by then a fifth of the tick |

The receiver keeps one table, with each row's edition. Its receipt gives the lowest edition in each of 32 stripes. A datagram is then right for any row that is at or past the reported edition, so a loss costs only its own rows, in its own tick, as before.
With one edition for the whole table, a link that always dropped the tail of a long train would have been sent long trains for ever. A dead host is sent the words that have changed at all since its last receipt, and never whole rows.

Changes name the copy that they count from. Without that, twins that take each other's place would apply changes to the wrong base, and no MAC would show it.

## What each change gained

`noon:75000` with real meters on `fsk150`, ten hosts and two grid processes, on 12 cores of a busy machine. Loopback had an MTU of 1,500 and joined nothing. These are single runs of 12 s.

| | before | after |
|---|---|---|
| a grid process | 0.93 cores | 0.32 |
| ten hosts | 3.2 cores | 1.8 |
| on the wire | 121 MB/s in 89,000 datagrams | 23 MB/s in 17,000 |

That has two changes, which were not timed apart. The second is that `Port.read` joins a train that the kernel has not, so that it is judged and handed on once. By the profile, a datagram is now read in about 10 µs with its decoding, which puts a sixth of the gain down to that.

Later ones, by profile or by timing the call alone, for 37,500 devices:

| change | gain |
|---|---|
| The first edition counts from zeros, and is not sent whole | a first tick has about 6 words a row in place of 19 |
| Each answer goes to its device's row as it comes, and grids measure into one array | a tick begins 2.7 ms after it is due in place of 4.5. No sort follows a late host |
| The inverters' motion is saved by column | 2.3 ms in place of 7.7, each second and at each change |
| A block goes to the recorder in one `writev` | not timed. It spares some 400 handovers of the interpreter's lock each second |

## What failed, and what was not built

- The first receipt left a table's last row out of its stripe, for some lengths. Forty seeded histories passed. It showed only when another change moved the datagrams' edges, and the test now draws its lengths.
- Joining trains made a repeated datagram cost the rest of its train, as it already did where the kernel joined them. Such a train is now judged datagram by datagram.
- Moving `from_socket` out of the read's `try` made a process crash when its interface went away. `radio/test_radio_restarts.py` showed it in one run of two.
- An aligned table for the motion took 6.6 ms in place of 7.7.
- `recvmmsg` and a compiled MAC were not built. Python has neither, and reads and MACs are now under 3 ms of a tick.
- The next tick could wait 40 ms for a slow host, and most late commands would then count as on time. They would be no earlier, so that was not done.
