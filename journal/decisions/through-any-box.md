# Every command through any one box

**Problem.** The office had to reach each box over TLS. With one entry box, `status`, `set-capacity` and `release` failed, and a pause that had taken effect was not acknowledged. Scraping 13 boxes would have filled `fsk150`.

## One mechanism for all commands

| option | verdict |
|---|---|
| TLS through the mesh | A handshake is several round trips and 2 kB for each box. Not built |
| A message of its own for each command | Each would need its own rules for what counts. Not built |
| **A signed request that each box hands to its own API** | No command changed, and nothing new is acknowledged. The client's `Access` is the only seam |

Calls that are made together share a question. Marks stand for a box's own name and number, and orders travel by their hashes, so 300 equal answers are one text and 300 receipts.

| a receipt | bytes for 300 | verdict |
|---|---|---|
| a signature | 19,800 | Several times what the last hops carry in 10 s |
| one XOR of all tags | 50 | One wrong or doubled tag voids all, and boxes must not be taken twice, which rules out the anycast below |
| a bitmap | 38 | Any relay could say that a pause is in force |
| **4 bytes of a MAC under X25519 of the box's badge and the command's key** | 1,800 | Only the asker can test a guess, and it reads four for each box |

## Getting there and back

All figures are for an order to 300 boxes on `fsk150` with 20% loss (`benchmarks/relay_channel.py`), on 3 to 10 seeds of those from 1 to 10.

| design | result |
|---|---|
| Flood by lot, 10 tellers in a range, as facts are pushed | Reached 29 to 145 boxes. A feeder's mesh is 8 to 14 hops long, and hangs on single links |
| The backbone tells it three times; each box has one parent | 10 to 63 boxes never answered. Parents were found over links of 1,200 m and more, which delivered 14 to 24% |
| Any nearer teller takes an answer | 17 to 25 s where the flood had reached all, which it did in one run of three |
| Told once, then short hints, and whoever missed it asks | 16 to 18 s, with a fringe that waited until the answers had died down |
| **Answers wait 1.2 s, one packet under way, early repeats on the backbone** | 13.5 s; 13.8 s on fresh seeds |

The aim was 10 s. That holds for 100 boxes, and not for 300. The channel is full: about 2,000 packets, and a radio disturbs others over 2.5 times its range, which I had not reckoned with.
Spreading answers more or less, longer or shorter packets, and more or fewer hints each moved the median by less than the seeds differ. Knowing each link's length, which a box does not, gained about a fifth.
Saying "taken" inside the next packet saved 200 packets, and leaving out the shared text 12 kB; with both the median was 13.5 s, and 9.5 s on an otherwise empty channel. Neither was kept.
What is left is ten hops each way at about 0.5 s, of which a tick at each end is a third. I guessed that relaying outside the tick would reach 10 s, and [tried it](through-any-box-between-ticks.patch) on seeds 1 to 12:

| design | median, s | runs' missing answers after 40 s | air at the worst place, s |
|---|---|---|---|
| As built | 13.8 | 2 | 3.5 |
| A turn every 25 ms while a question is open | 13.1 | 0 | 3.6 |
| And repeats, "taken" and gathering two or three times as quick | 11.0 | 1 | 4.8 |
| And more air for each box | over 40 | 10 | 5.5 |

The question has reached nine in ten after 1 to 4 s. The rest is the way back, at about a second a hop while 300 first answers crowd the air. Quicker repeats buy 3 s for 37% more air, next to a collapse, so none was kept.

Two bugs that the runs found. A box dropped an answer that it had once overheard, although it had since come nearer the root; it now keeps the depth at which it saw each. And a late hint overwrote a teller's depth, so that a box had no parent.

## The summary

Sums must not be taken twice, so they go to one parent, with the numbers of their boxes. A round took 0.6, 1.8 and 2.7 s of air at most for 30, 100 and 300 boxes. The gap between rounds follows from that, and all readers of an entry box share it.
Figures cannot be authenticated while they merge, and a stolen box can shift any sum by lying about itself. But it could also hide the trouble of all boxes behind it.
So each box that is well adds a 32-bit MAC to one more sum, under a key that the entry box draws for the round and gives its readers. A reader with the boxes' badges adds up the same, and a box in trouble has given none.
It costs 24 bytes in the question and about 6 in each tally. A key for each reader would also cover a stolen entry box, but readers could then not share a round.

Every box's own status does not merge, and takes 300 boxes over two minutes. Use the summary, and then ask one box.
