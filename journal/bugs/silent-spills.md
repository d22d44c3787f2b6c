# Spills in a silent zone

**How it showed.** Under `schedule`, a silent zone with slow inverters and an underrated swing curtailed sun that no bus needed curtailed.
A sweep of plain silent zones (15 to 100 devices; needs of -1.6 to 1.3; half to three times the swing; lags of 0.2 and 2 s) found it in 11 of 50, with any swing and lag.
The same sweep found the default rule ringing between 1.03 and 1.08 pu wherever slow inverters had to spill.

**Causes.** The fallback of `schedule`, `ratio` and `average` was one curve that reached the reserve inside the band.
The default rule paced its push by the swing of the vars, but a spill can move the voltage three times as far, and no command hurries the sun back. Its curve also let go of the same slack as its push.

**Fix.** All four rules now share the default's fallback: a curve for the headroom, and a push for the reserve. A slow inverter paces a spill by the spill's swing. The curve holds until the push has gone.
A push no longer waits for a curve that is already full, and the reserve that a plan was using is eased, not dropped, when a silence begins.
A silent roof spills over 2.5% only once its bus has left the band. On 50 fresh zones of the sweep the default rule broke no promise; before, 10 did, and it curtails 15.9 kWh where it curtailed 12.4.

**Tests.** `test_schedule_zones.py` (all three rules) and `test_silence.py`.

**What failed.**
- Pushing as warily as it lets go: with an overrated swing the bus came back late.
- A curve that retreats at half the pace: it had not settled in time.
- Starting a push 0.0004 pu sooner before it settles: it spent reserve at 1.0495 pu.

**The end of a silence.** Under `schedule`, a device that heard again took its zone to be doing half of its own push. One that was at its limit because the others did nothing then asked for 1.8 where 0.8 was needed, and pushed a customer to 1.061 pu.
Its reserve no longer counts in that guess (`test_schedule_zones.py`). On 21 fresh silent zones that heal from the reserve or near it, one broke voltage and none did harm, before and after.

## A silent roof beside a high source

In seed 490055 two silent roofs spilled all their sun for buses that the source held at 1.055 pu.

**Cause.** A silent device is a group of one. If it alone moves its bus by 0.005 pu, or the bus lies 0.01 pu above the source, it must be at its limit; otherwise it must spend no reserve. Its settings held only what its whole zone can do.

**Fix.** Commissioning works out both for each device (`held_alone`), and such a device spends no reserve in a silence. Test: `test_silence_in_steady_weather.py`.

**What failed.** Taking a battery's reach from its opening charge: one that could move its bus by 0.007 pu was then not at its limit. The ratings count.
A device that lies close to either threshold can still be misjudged, and one whose holder is a regulator is not covered.

## Slow inverters that come late and then swing

**How it showed.** Seeds 493041, 493093, 491021 and 470047. A sweep of silent zones showed that they were no rare cases: with real meters, over half broke a promise.
The sweep has 10 to 30 devices, needs from -1.7 to 1.4, half to twice the swing, and a step, a drift or no change of the source. Half of its zones have real meters.

**Causes.**
- A push quickened only after two delays, which is 6.4 s with real meters. The bus was late, and the push then overshot.
- It let go of that overshoot, went out again, and was still trading when it should have been still.
- A meter that read exactly 1.05 pu never counted as out, so it never spilled over 2.5%.
- A small spill kept slack that only a whole zone's spill could explain.
- A settled curve rose at 0.002 pu inside the limit, where no promise forces it to.

**Fix** (`solo.py`). A push creeps from the start and quickens after 1.5 s. Both ways, a move stops for what the trend shows to be on its way.
A bus that goes out with the vars at work proves the spill needed, and the lane then keeps up to 0.003 pu of slack, or 0.011 if it is slow or spills first. Slack beyond any overshoot is weather, and it lets go of all.
That replaces the guess whether it spills in a crowd. A settled curve rises only at the limit.

**Counts.** Of 150 other zones of the sweep, 42 broke a promise before and 30 after, all 30 with real meters. Needless spills went from 14 to 1, late buses from 15 to 3, buses out too often from 19 to 16, and swings from 24 to 15.
About 20 zones have a kind of breach that they did not have before. Curtailment is the same. On 80 seeds of `hardware` with a silent zone no verdict changed.
Of 40 generated feeders with a silent zone, 662038 swings again by 0.085, as it did before switches' jumps were told from the weather's. Those two campaigns ran before the last two items below were mended.

**What failed,** on 157 zones that guided the change, of which 59 broke at first.
- The trend and the brisk push without the proof: 48 to 63 broke, most by ringing.
- A curve that falls more slowly for slow inverters: 34 against 27.
- Keeping 0.007 pu for each second of delay: fewer swings, but it spills at buses that are over 0.01 pu inside, which is harm.
- Slack for spills of 5% to 10%: 14 needless spills in 310 zones, against 9.
- Looking ahead on quick inverters too: they stopped and started, and were still moving a bus out after 10 s.
- Keeping 0.011 pu on quick inverters too: with an overrated swing, a roof in 662038 spilled 20% for nobody.
- Keeping 0.003 pu where a zone spills first: silent roofs on the IEEE 8500 followed a tap.

**Still open.** With real meters, a silent zone that must spill can still ring once more, and so be out too often or move after 20 s. It cannot tell a slow relief from its neighbors' overshoot, so a small spill can outlast its need.
Tests: `test_silence.py`.

**A lane gathers speed while it waits.** While a slow lane holds for what is on its way, the time that sets its creep runs on. All then let go at once: 721621 went from 1.04 to 1.085 pu, and was still ringing at 30 s.
Two fixes were tried on 60 slow silent zones before [the one that was kept](silent-lurches.md). Each did harm somewhere new:

| that time, while it waits | broken | harm | voltage | fallback | |
|---|---|---|---|---|---|
| runs on | 20 | 3 | 9 | 18 | |
| starts anew | 15 | 3 | 7 | 10 | two of the three are new, and 666007 has more needless spills |
| stands still | 17 | 4 | 8 | 14 | |
