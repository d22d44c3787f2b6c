# A zone spilled all its sun for a customer across two phases

**How it showed.** In an hour of broken cloud on the IEEE 34 with the advised sheet (seed 6), phase A spilled all its sun for half an hour, 136 kWh, while its highest bus was at 1.03 pu. It first looked like the fault of the sheet's wider bands: without them the same run spilled 0.4 kWh.

**Cause.** The nearest device to the customer `858.1.2` was on phase A alone. Its margin held the 0.024 pu by which the taps of A and B differed at commissioning. Once A's tap had risen, that was all error, and the spill wound the tap further up.

**Fix.** `commissioning/same_taps.py` gives such a customer the nearest device that the same regulators hold, if there is one. Four seeds of that hour then keep every promise, and spill 0.05 kWh on average.

**What failed.** The reverse case is as wrong: a device across two or three phases that guards a customer on one. To move those too took ten buses of EPRI J1 from the large plants that stand at them to far roofs, which wound a tap one step further, and made a bus of the IEEE 34 late. They stay as they were. The right cure may be a meter for each phase.

**Test.** `tests/opendss/test_same_taps.py`.
