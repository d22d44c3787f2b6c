# An inverter that gives fewer vars than it is asked

**How it showed.** With `kvar_gain = 0.9` a device gave 0.81 where its group gave 0.90, which is unfair.

**Cause.** Commands were open loop.

**Fix.** `inverter_model.Gain` learns the gain from an output that lies beyond all the recent commands, and divides the command by it. The guards still clip to the rating. A sound inverter's gain stays exactly 1.

**Tests.** `test_real_inverters.py`: gains of 0.6 to 1.2, real meters, and a ramp to the rating.

**What failed.** Learning continuously: an inverter that was far slower than recorded passed for a weak one, and its vars rang. The share that it gives must now be steady for 2 s, and for three polls of a slow meter.
Learning nothing in a low sun, where vars may fade: roofs were then never made up for in the evening. Errors under a quarter now count there.
