# Orders at the limits: history, many hosts, many zones

**Problem.** An order's cost grew with three things that should not matter: the orders that its zone has had, the hosts that hang, and the square of the hosts in a cell.
Figures are single runs unless several are given, on four cores of a machine whose other cores were busy. The counts are exact.

## The limit

An order takes four rounds: one to read the clock, one to file it, and two in which a quorum says that it is synced. Each round waits for one tick at least.
It takes one signature for each zone, one check of that on each host of the cell, and one sync on each host for each tick in which it files. The record takes two posts, each with one sync of a file and one of its folder.
With 237 zones in a cell that is 25 ms of checks on a host, so the limit to an acknowledgment is about 0.3 s to start, 0.5 s of rounds and 0.4 s for 7,500 controllers to take it: 1.2 s.
A pause's command then waits until the last inverter has ramped down, which takes 2.8 s in `noon`. So its limit is 4 s.

A pause of 22,500 devices on three hosts, until its command has ended:

| | s |
|---|---|
| before, in the first run: imports 0.66, sent at 0.9, acknowledged and in force on all at 2.5 to 2.8 | 5.5 |
| the earlier command and the new one by turns, on the new hosts | 5.5, 5.5 and 5.9; 5.1, 4.8 and 4.9 |
| beside three loops of `status --all` and 20 changes a second, with no late command | 5.3 |
| while the machine was at its busiest | 6.1 |

Imports without Numba gave 0.3 s of that. Up to two seconds go to the pace at which a host hands an order to its controllers (`Backlog`), and nearly three to the ramp.
**The target's 150,000 devices were not run here.** Their hosts have three times as many zones each, so the 5 s are probably still missed.
During an order, answering the rounds is 19% of a host's time, its controllers' review 19%, and its HTTP threads 4%.

## What each change gained

| change | case | before | after |
|---|---|---|---|
| A giver is told only what it needs | a pause, with 3,000 spent and 288 waiting orders in each of 71 zones | fails after 34 s | 8.5 s; a limit 7.9 s, with 27% of commands late |
| The store sends what a bucket has taken since the asker's digest | the same limit | 7.9 s, 27% late | 3.8 s, 7.5% late |
| | the same resume | 4.9 s, 10% late | 3.2 s, 1.4% late |
| | bytes, while five stores of 10,000 items are given 200 more | 1,679,397 | 157,771 |
| `orders` leaves out what is spent | the same history | over 50 s | 5.4 s |
| A list of statuses has each list of orders once in a tick | `status --all`, the same history | fails after 26 s | 4.1 s |
| A list of zones names the cell once | a pause of 1,000 hosts (mock) | 756 MB, 23 s of processor, 2.7 GB of memory | 72 MB, 6.5 s, 0.3 GB |
| A hung host is waited for once, and all of them together | the same, with 450 hung (mock) | 35.5 s | 7.3 s |
| | 150,000 devices, 7 of 20 hung (mock) | 17.2 s | 4.4 s |
| Names are counted by sets, and imports are lighter | the command's processor for 750,000 devices (mock) | 9.8 s | 8.1 s |

The mock answers for each host from memory after 50 ms, with no TLS, and has the order in force at once. It measures the command alone.
With only the 288 waiting limits, a limit took 3.8 s, and a second one had no late command.

## Which orders a giver needs

| option | verdict |
|---|---|
| A tag of the last answer, so that an unchanged list is not sent again | The first round still carries all history from every host: 64 MB each in the case above. |
| A digest of what is left out, which must agree on all hosts | Exact, but one lagging host makes every order slow. |
| **Hosts leave out what is spent or waits, and a refusal is given only on the whole view** | Taken. |

A host that missed an end shows an order whose end the others leave out. That can only add standing orders, which can only cause a refusal or a wrong list in its text. So `Giving` asks again for everything before it refuses.
Orders that are a week old are always told, so sweeps go on. No sweep is signed while waiting limits are left out, since a host with a slow clock might hide an old one.
`orders` asks again for a zone whose hosts differ, or in which a controller obeys an order that was not told. Earlier releases refuse the new field, and are asked again without it.

## The store's buckets

A store has 64 buckets whatever its size, and an order to every zone touches all of them. While the hosts filed it at different speeds they pulled whole buckets of 3,600 items from each other, within the tick.

| option | verdict |
|---|---|
| More buckets, or a tree | A new format for letters, during an upgrade too. |
| Wait before a pull | A timer, and a steady stream of orders defeats it. |
| **Each bucket remembers its last 32 digests** | Taken. An asker that shows one gets only the items since. One that is ahead does not ask, since it remembers its table's last 512. |

Otherwise a bucket goes whole, at 500 items a step. Buckets of up to 100 items behave as before. No quorum changes. A chance match of digests is now up to 32 times as likely for a large bucket, which is 7 in a billion.

## One cell of 1,000 hosts, by counting

| what | on one host | in the cell | verdict |
|---|---|---|---|
| the cell's list in answers | once for each list, and before once for each zone | hosts² for each round: 4 MB | the one square left in a command |
| a start's pulls | one question to each peer, and a peer for each | hosts², once | read, not run |
| summaries | 16 for a change, and one a second | linear | |
| copies of the store | all of it | hosts × items | by design |
| the command's threads and connections | | one for each host | it keeps 512, so the rest shake hands again in each round |

No cell of that size was run on real processes.

## Wrong guesses, and what is left

- I expected the counting of names to be the command's cost at 750,000 devices. It was a seventh. A third is JSON, of which the folder's two tables are 0.8 s each time.
  Each further round costs about a second, and only a process for each cell would make that flat.
- My first fleets of 4,000 zones had zones whose devices were no radio neighbors. Each device then relayed 40 zones, a step took 0.5 s, and orders got 15 ms of it.
  Orders now get 15% of the time however long a step takes.
- With 3,745 zones of radio neighbors in one cell, a limit took 20 s, a pause 20 s with 2% of commands late, and `orders` 4.8 s. Half of it is the round that files the order, in which hosts have only that 15% to spare.
- A host whose store has 233,000 orders needs 48 s of processor to start, and 630 MB. On an empty disk it checks 600 a second.
- The gateway, the dashboard and `orders --history` still read all history.
- A change of rating still takes 0.7 s. Its [seven ticks](changes-a-second.md#the-roofline) each wait for the next step, so only a step between ticks would reach 0.2 s. That was not tried.
