# The independent judge's own errors

**How they showed.** It called `solar = 1.2` under `none` unsafe, and `local` unfair. It passed a conflict that a dispatch would have halved,
and a late bus beside a device with a sensor bias of 0.0001 pu.

**Causes.** It took a roof's `kw` for a limit, where it is the output in a sun of 1. It asked fairness of every rule. And it left every
silent or faulty device out of a group's capacity, so under a rule with no radio an idle battery made a bus "short of capacity".

**Fix.** A roof's limit grows with the sun. The rule's name says whether it has a radio. Silence excuses only under a rule that has one, and
a faulty sensor excuses no voltage, and a spill only while it reads high. A source holds its own bus on a balanced feeder too.

**Tests.** Seven in `tests/independent/test_doctored.py`, which all fail with the earlier judge.

**Wrong guesses.** The conflict looked like a wrong tolerance; the linear program was never reached. `schedule` was first listed as having no radio.
