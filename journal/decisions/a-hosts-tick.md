# What a host does before its commands leave

**Problem.** A host's usual tick takes 5 to 9 ms for 7,500 devices, but switches, orders, installations and a return made single ticks take 100 to 1,000 ms.
The rule is now: before the commands leave, a tick does only what concerns the rows that have news, and whatever can wait is done afterwards.

## Method

`benchmarks/host_ticks.py` steps a whole cell in virtual time and tapes what reaches one host of 7,500 devices. A replay times that host alone, in processor time, and hashes all that it sends.
`benchmarks/host_load.py` runs three such hosts with their grid process in real time. Both had three cores of a shared Intel Xeon. Each figure is one run, and the machine's speed drifted by a fifth.

`simulate` with one batch misleads here. Its batch has a few whole zones, while a real host has a tenth of ten times as many, and so meets ten times as many switches.

## Switches

The first 170 s of `storm:75000` on ten hosts, with this one down for 10 s: 1,600 ticks, replayed side by side.

| | mean, ms | 99% | worst | ticks over 50 ms | over 100 ms |
|---|---|---|---|---|---|
| before | 15.1 | 114 | 206 | 80 | 35 |
| new settings only for their rows, and news read once | 11.5 | 63 | 134 | 25 | 6 |
| and switches followed after the commands, as a real host now does; replayed later | 8.7 | 22 | 132, its first tick | 3 | 1 |

The last row counts the time until the commands could leave, with any overrun of the tick before. The work is the same, and news from the store binds up to a tick later.
The first two send the same bytes. So do 65 scenarios of `benchmarks/fingerprint.py`.

| change | what it gained alone |
|---|---|
| Relays are added and removed in place. Old and new lanes are built as one small batch. The settings are copied once, and then overwritten by rows | In the first 80 s: 56 ticks over 30 ms became 25, and the worst went from 270 to 114 ms |
| A letter of old news is recognized once for all hearers that hold the same facts | `Facts.step` took 7.2 ms of a slow tick under the profiler, and 7.4 before. So nothing that I could measure: the hearers that learn something are the cost |
| A wiring is worked out once for each holding | a fifth as many calls; not timed apart |

**What stands in the way.** A refit has a fixed cost of about 14 ms, since some 600 fields are each set by NumPy. `Facts.follow` still takes 2 ms for the whole batch. A map's study for a new state of its switches takes 15 ms on average, and about 70 for 4,000 devices. No line has over a tenth of that.

## Orders

The backlog had a pace that rose by half in each tick until a step took 50 ms. That left too little on separate machines, where the measurements come 30 ms into the tick. A limit was never paced below 450 controllers a tick.
Now a step hands out a quarter of that, and `HostedNode.catch_up` does the rest after the commands, until 55 ms into the tick. On real processes, in ms from a step's start until its commands left:

| | before: 90%, 99%, worst | now | the command took: before, now |
|---|---|---|---|
| quiet | 9, 12, 24 | 10, 12, 17 | |
| a limit to every zone | 35, 49, 62 | 17, 27, 30 | 2.5 s, 1.7 s |
| a pause of every zone | 41, 52, 62 | 20, 33, 35 | 5.7 s, 5.1 s |
| 100 changes a second, and two such limits | not measured | 25, 39, 55 | |

The commands' times also have other changes of the same day. No command was late on this machine, before or after. To hand a controller an order and review it takes 44 µs.

Each tick with news of a limit also sorted all of a host's roofs by their limits, for 8 ms under the profiler. `LimitedRoofs` does that only for the zones concerned, in 1 ms.

**While an order stands.** Among 750,000 devices on ten machines, hosts took twice the cores for 20 s after a limit, and a quarter of the commands were late in a pause. Three hosts with real meters did not show that.
Their commands left after 10 ms when quiet, 10 under a standing limit, and 12 in a pause. No letters, notes or differing digests showed in the profile. While the pause's command still asked about the ramps, answering it took another 2 ms of a tick.
My guess is that ten hosts on eight cores get in each other's way, since each may answer until 70 ms into the tick. It is not tested.
A narrow copy of the settings that a pause reads in each tick **gained nothing** in a cold replay: 10.8 ms with it and without.

## Changed devices

See [the checks by radio](../bugs/checks-by-radio-fill-a-tick.md) and [the return](../bugs/return-with-many-changed-devices.md).
Once all devices have been changed, their checks still add 1.4 ms to the mean tick, in bursts of 8 ms twice a second.

## Memory

A host grows by 2.7 kB for each limit. Under `tracemalloc`, all of that was in caches and queues of fixed lengths, as [the entry on limits](limits.md) found. Nothing was changed.

## The plain tick was not made faster

| ms for 7,500 devices | |
|---|---|
| `noon`, replayed at once | 5.9 |
| with 500 MB written between ticks | 7.2 |
| of that, the controllers | 5.6 under the profiler, or 0.75 µs each; the limit is 0.35 |

[An earlier entry](control-speed.md) has tried the prefetches, and found that a tick reads only some 60 lines of a lane. Fewer bytes would mean other types in the rule, and so other results.
On `fsk150` the channel takes 0.7 ms for access and 0.6 for reception, which is 1.8 µs for each of 740 transmissions with 12 hearers. I saw no cheap gain there.

A scenario with zones of two devices that are no radio neighbors gave a host of 2,684 devices 105,502 relays. Halving the search for a relay's lane took its tick from 85 to 75 ms. It still steps 108,000 lanes.
