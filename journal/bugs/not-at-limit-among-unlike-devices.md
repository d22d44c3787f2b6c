# Unlike devices are "not at their limit", or unfair (open)

**Found by** a tester, with generated zones that are short of capacity. Of 576 fresh ones, 70 have a device that is not at its limit, and 46 are unfair.

In 58 of those 70 it is one battery with real meters, whose controller aims at ±2 and commands kW. Two causes make up most:

- **Near its floor or ceiling,** a controller also leaves room for the power that is under way and for a lapse. The audit's limit is that of a steady output, so the battery is below it.
- **Beside a job,** the command is the limit less an estimate, 0.1 to 1% short after a start. Where the headroom is the limit, 0.02 of ratio is no kW at all, and the audit waits for an output that is 3% behind.

Unfair zones often have a device whose ramp takes 10 to 20 s and whose output lags, or a battery near its edge. Not all were traced.

**Tried,** together, on 40 seeds: to aim right at the limit of safety, with nothing kept for a lapse; and to pace a zone by its slowest ramp as well as its slowest lag. Zones not at their limit went from 38 to 42, and unfair ones from 30 to 35. Neither was kept.

**Tests.** Two expected failures in `tests/control/test_unlike_devices.py`.
