# A silent device that follows its neighbors

**How it showed.** In steady weather a silent device moved by 0.41 of ratio, as its neighbors slowly let go and its voltage sank through its curve.

**Cause.** It cannot tell that from a drift of the weather. Any curve follows, and play only delays it.

**Fix.** After 18 s it holds still. The curve acts again for 14 s after a jump or a change of its sun, and while a bus in its care is at a limit, until it is 0.005 pu inside.
`tests/control/test_silence.py` shows it. On 200 scenarios with a silent zone no promise fared worse, and kvarh rose by 1%.

**Its own push** still eased when taps or neighbors relieved its bus (seed 405002, the silent IEEE 8500). Now a settled device lets go of nothing but a spill, so a battery can spend its reserve for nobody until the weather jumps or its voltage passes 1.0 pu.
There it falls only until the voltage is back. [Silent spills](silent-spills.md) has the slack that a spill keeps.
`test_corridor_droop.py` and `test_side_effects_of_spills.py` show it.

**A capacitor taken for weather.** In seed 490055 a capacitor closed and raised silent roofs by 0.011 pu. That counted as a jump, so they followed their curves again, and let go of 0.056 as the taps answered.
Quicker section news had only changed where the taps stood before. On a feeder with switches, a jump now has to pass 0.026 pu, as for a brace. A smaller step of the weather is met at the limit, like a drift.
`test_corridor_droop.py` and `test_silence_in_steady_weather.py` show it.
