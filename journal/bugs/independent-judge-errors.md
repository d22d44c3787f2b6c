# The independent judge's own errors

**How they showed.** It called `solar = 1.2` under `none` unsafe, and `local` unfair. It passed a conflict that a dispatch would have halved,
and a late bus beside a device with a sensor bias of 0.0001 pu.

**Causes.** It took a roof's `kw` for a limit, where it is the output in a sun of 1. It asked fairness of every rule. And it left every
silent or faulty device out of a group's capacity, so under a rule with no radio an idle battery made a bus "short of capacity".

**Fix.** A roof's limit grows with the sun. The rule's name says whether it has a radio. Silence excuses only under a rule that has one, and
a faulty sensor excuses no voltage, and a spill only while it reads high. A source holds its own bus on a balanced feeder too.

**Tests.** Seven in `tests/independent/test_doctored.py`, which all fail with the earlier judge.

**Wrong guesses.** The conflict looked like a wrong tolerance; the linear program was never reached. `schedule` was first listed as having no radio.

## Two easings, and churn

**How they showed.** A review found that a group could idle for 9 s, move at the last tick and earn a new deadline, also by a shock at another bus of its zone. A false reading gave a silent
device 20 s to settle. And under churn no unfair tick was judged.

**Fix.** The shock must be at that bus, and the outputs at their limit or on their way there from 3 s into the spell. A false reading excuses as long as anything else.
The judge works out churn from the seed.

**Tests.** Four cases in `test_doctored.py` fail with the earlier judge, and one holds its churn against the radio's log. Seeds 710225, 480013, 480029 and 480058 are still excused by both judges.
710287, 710192, 480012, 480043, 480055 and 480071, which churn had confused, now agree on fairness, and `split` and `split+slow` are fair with seeds 43 and 47.

## Where it differed from the audit

All at de81874, with seed 43.

| run | difference | who was wrong |
|---|---|---|
| `hill-lost` | a member on its own did not step by its own settings | The product. Each installation commissioned the standby settings anew, and after nine `rega` had some that `run.json` did not list. |
| `drained` | voltage broken by the audit alone | The audit, as far as can be told: that record is gone, and a second run was excused by both. In 2 of 40 simulations with such faults it blamed a device within 1 s of its restart or its thaw. |
| `j1-cloud` | highest voltages of 1.0494 and 1.0500 pu | Neither. Model 4 loads jump at 1.05 pu in OpenDSS, and fairvolt spreads that. Elsewhere the two agree to 0.00001 pu. |
| `twins` | unproven by the audit alone | Neither, it seems. On busy cores all hosts are late alike, with or without a fault, and the audit also counts ticks with no new command. On quiet ones both call it kept, with seed 47. |
