# A roof leapt as it was let go

**Found by** the known issues.

**How it showed.** A retirement or a release took a limit off in one write: from 2 to 4 kW at a ramp of 0.2 kW a poll. By default, so did the end of a timed limit of 0 under which the sun had grown.

**Cause.** Only the end of a derating or of a standing limit had stairs, and only an enrolled roof's command opened along the ramp.

**Fix.** A command first opens along the ramp (`Commander._lets_rise`). `WMax` then rises by the same stairs as ever: in the driver's polls for a retirement, and in `agent/last_stairs.py` for a release.
As a command of 0 ends, it stays until `WMax` has fallen to its least value, and stairs lead on from there. To store that 0 from the start would leave a dead box's roof dark for good, so it is stored only for those seconds.

**Cost.** A retirement or a release is answered later by the ramp's time and a note to the witnesses. Each stair is a write to flash.

**Left.** The end of a curtailment in grown sun, and of a derating that no cap holds. [Two limits cannot both hold there](a-spills-end-lifted-the-export-limit.md): no register shows the home's export limit, and any command above the last free output may lift it.
Stairs would keep both at a spill's end, but take about ten writes to flash, of 24 a day, and broken cloud ends dozens of spills in a day.

**Tests.** `tests/agent/test_lasting_limits.py`, from `test_a_release_or_a_retirement_ends_it_along_the_ramp` on, and `tests/agent/test_power_cap.py`.

**Measured** once each on real boxes, at a ramp that allows 1,000 W in 2 s. All but the last had been engaged under fdd8c023 and upgraded.

| step | most W in 2 s | writes of `WMax` |
|---|---|---|
| retirement from a derating to half | 982 | 7 |
| release from a stored limit of 900 W | 985 | 11 |
| release from a command of 600 W under a stored 1,800 W | 984 | 9 |
| end of a timed limit of 0 | 988 | 13 |

## The independent check

A real-time drill then failed now and then with "no write passes an acknowledged cut or retirement". A derated roof was being retired, and its limit opened from 44 to 99% in steps before that was acknowledged. Earlier its command just ended, and the roof leapt to the same output with no write to judge.
The check now lets such a write pass the cut only if it is one step of the ramp from a limit that the same start has kept in force, between the first try of a retirement or a release and its answer. For a retirement, some order of the changes must also have the device retired by then. Its vars may go on falling meanwhile, inside the rating. A second reader doctored the record, and showed that the first version missed a leap of the limit and a refused release. Both are caught now (`tests/independent/test_opening.py`).

A third reader looked for correct histories that the check would flag, and found three. An inverter whose timer only the enable restarts gets that enable after each step: with real agents and such an inverter, the check flagged 2 of 3 boxes. A write that is late can find its timer just fired, and is then repeated with its enable. And a limit dips and comes back as `WMax` changes. All three now pass. A step must follow the last within twice the revert time, which was unbounded, and with no write between that ends the limit. An opening never resumes after a restart, since the new start holds no limit.
