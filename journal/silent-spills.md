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

**Still open.** A deep spill of slow inverters can still be moving 20 s after the silence began.

## Still open: a silent roof beside a high source

In seed 490055 two silent roofs spill all their sun, which holds their buses at 1.0495 pu. Then the voltage rises, and they go on spilling at 1.055 pu. The source now holds those buses, so that reserve is spent in vain.

A silent device is a group of one. If it alone moves its bus by 0.005 pu, or the bus lies 0.01 pu above the source, it must be at its limit; otherwise it must spend no reserve. Its settings tell it neither: they hold only what its whole zone can do, here 0.028 pu.
A fix needs a new setting, the most that is worth absorbing alone, from a study of each device's own effect. That was not tried. To give up whenever the bus stays out would break the promise wherever capacity is short.
Test: `test_silence_in_steady_weather.py`.
