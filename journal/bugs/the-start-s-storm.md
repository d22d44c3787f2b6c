# A start's work grew with the square of the fleet

**Problem.** `run noon:150000` had 3% of its commands late in 45 s. At a start each host asked every other about each of its zones, in a letter for each, and each answer walked all of the host's devices.
Zones are spread over hosts on purpose, so at 105,000 devices each of 30 hosts follows 186 of 332 zones: 324,046 letters, more than a host takes in a tick, so that most were repeated.

**Measured** in one process, with the 30 hosts' shares and no sockets or repeats, and on real processes as the hosts' processor seconds beyond their steady rate. The last two of those are single runs on four saturated cores, and include all else that a start does.

| | letters | in one process | on real processes |
|---|---|---|---|
| 0.3.0 | 324,046 | 11.1 s | 91 s |
| each host's devices are gone through once in a tick | the same | not measured | 4.9 s |
| and a letter asks about 48 zones, and one answers all that have no news | 7,656 | 0.66 s | 3.2 s |

What is left is 4 µs for each pair of a zone and another host. A cell bounds the other hosts, which makes that flat. A dead host now costs each other one 4 letters in half a second, and not 186.

**Not taken.**
- Asking only hosts within radio range is no quorum: an order's three disks may all be out of range.
- One digest of all zones for each pair of hosts would drop those 4 µs too. But a question also warns of a lost pause, and tells of news, by zone. Batching changes no rule of the protocol, so the models stand as they are.

A host of 0.3.0 reads only the first question of a letter, and the rest are repeated. So a host that is upgraded first catches up at 8 zones a second.

**Test.** `test_a_start_asks_each_host_about_dozens_of_zones_in_one_letter`.

## A check that seemed to show it again

A later check took the hosts' processor time from their being ready until 20 s after the first tick, less 20 times their rate in the next 8 s. Its limit is 50 µs a device. At 105,000 devices it gave 52 to 86.

**A wrong guess:** the store's gets. They are under a tenth of the wait. `benchmarks/trials/start_cost.py` shows each second. With 45,000 devices, in µs a device:

| | |
|---|---|
| handshakes, and 4 s of waiting for the grid processes | 15 |
| the first second, in which every controller gets its epoch and its curve | 9 |
| seconds 1 to 20, less the rate of seconds 20 to 28 | 0 to 90, in four runs |

On 32 idle cores, with 105,000 devices, the three were 17, 14 and 31. The rate fell steadily, from 3.8 cores at 10 s to 3.3 at 40 s.

The last is no part of a start. In `noon` a controller sends 0.99 frames a second until 20 s, 0.75 until 28 s, and 0.5 at 40 s, and it sent just those when the check last passed. By the profile a frame costs about 6 µs on the hosts that it reaches, which makes 28 µs a device.
The rest is noise: 1% in the last 8 s moves the figure by 6 µs a device.

Two real costs were found on the way, and are gone. A host searched all its imports for garbage, for 100 ms, after it had said that it was ready. And it put every zone's figures in words each second.
With those, one run gave 18 µs a device, and I took the check for mended. On an idle machine it then gave 62 and 86.

## Frames as deltas, and a shorter wait

Timers in every host split the check's figure, at 105,000 devices on 32 otherwise idle AMD EPYC cores. These are medians of three runs each, in µs a device, with the timers' own cost.

| | before | after |
|---|---|---|
| handshakes, and waiting for the grid processes | 16, in 4.6 s | 13, in 3.4 s |
| the first 20 s beyond the steady rate: sending frames | 15 | 6 |
| reading datagrams | 16 | 4 |
| the rule and the radio model | 22 | 18 |
| **the check's figure, with all else; its limit is 50** | 85, from 72 to 134 | 56, from 37 to 72 |
| steady, in each second | 36 | 31 |

**Deltas.** A frame of 97 bytes goes to about six hosts, and a datagram of 13 takes 3.3 µs to seal and as long to open. Frames leave in the order of their devices, and those of one zone mostly hold the same plan.
So a host now sends only the words in which a frame differs from the one before: `host/frame_deltas.py`. That takes 0.05 µs at each end, and left about a quarter of the frames' datagrams in `noon`.
A host asks for deltas in its greeting, so earlier releases still get whole frames. The second and third rows are their gain.

**The wait.** At a first start, one grid process printed the whole fleet's tables into the record while the others waited. It now copies the cluster's files, which takes its start from 6.2 to 4.3 s of processor time, in two runs each.

**Only one of those three runs was under the limit.** What is left is mostly the rule's own frames, and the noise is as large as the margin. The check itself, with deltas alone, gave 7.0 s against 6.9 in the one pair of runs that no neighbor disturbed, where 5.25 passes.

| not taken | why |
|---|---|
| The radio's own packing | It is made for one frame at a time, in Python, and a user's rule need not have one |
| A tighter loop around the MAC | OpenSSL takes 2.0 of the 3.3 µs, and two other ways to call it were slower |
| Long datagrams on loopback, as under a launcher | It would help the check, and no cluster on separate machines |
| No introduction to an idle peer that answered the last greeting | By the profile about 3 µs a device, but a restarted peer might be met 0.5 s later |
