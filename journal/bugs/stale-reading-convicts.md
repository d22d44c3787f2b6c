# A stale reading convicted a sound inverter

In the pilot's first silence, one roof of 32 gave no vars after the radio returned, and its zone was unfair to the end.

Its box had waited 46 s for a majority, with no new measurement. Its controller is stepped meanwhile, and `Obedience` counted every tick of the last
measurement as more time in which the inverter ignored its command. It then asks for no vars for ten minutes.

Only ticks with a fresh measurement count now.
