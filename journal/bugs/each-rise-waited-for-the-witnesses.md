# Each rise of `WMax` waited for the witnesses

**Found by** testers of the stored limits.

**How it showed.** A derated roof stayed at its stored limit while its witnesses were down. At 0.1 kW/s, the end of a derating took 159 s. And with `inverter.no_export_limit`, a box that died under a higher timed limit left no limit at all.

**Cause.** Each value needed a note of its own first, so that a later start knows it for an agent's, and a box may note one only every few seconds. To spare notes and writes, a timed limit raised `WMax` all the way.

**Fix.** The record's new `rises_w` has the values that may come next: the rating's own while a limit is stored, and up to 24 stairs during a flight. A flight also ends once the output has stopped following, which it never did before, since each stair began the wait anew.
A timed limit raises `WMax` only to itself, and never lowers it.

**Cost.** An installer who sets exactly a noted value during a flight loses it. So only 24 stairs are noted, and only then. A record with `rises_w` cannot be read by an earlier release.

**Left.** A rise by `n` steps needs `n` writes where no command is safe. Fewer would pass the ramp. A dead box leaves the highest timed limit, and not the standing one.

**Tests.** `tests/agent/test_lasting_limits.py` and `tests/agent/test_power_cap.py`.

**Measured** once on three real boxes, at 0.1 kW/s: the end of the derating took 40 s where the ramp needs 36, with at most 200 W in any 2 s, and 38 writes. With both witnesses killed, a derated roof followed a higher limit.
