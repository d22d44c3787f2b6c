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
