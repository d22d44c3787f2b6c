# Spilling first at full load, and at night

**How it showed.** The IEEE 8500 with its own regulators had kept the voltage promise with vars, at full load and on a light night. Once it spilled first, a customer was out for over 10 s in a minute at full load, and two stayed at 1.051 pu all night.

**Cause.** Only devices at the very limit acted, so each tap put customers out again. At night a roof has nothing to spill, and its neighbors did not help.

**Fix.** A device that spills first keeps 0.002 pu of room while it hears its zone, and twice that in the dark. A dark roof gives vars at once, and may ask its zone for as many as move the far end by 0.02 pu.
`test_the_ieee_8500_holds_the_band_in_full_sun_at_full_load` and `test_the_ieee_8500_holds_the_band_on_a_light_night` show it.

| one seed each, before and after | bus-seconds out | sun curtailed | worst crash, pu over no control |
|---|---|---|---|
| full load | 3,031; 1,350 | 10%; 12% | 0.009; 0.009 |
| light night | 970; 288 | | 0.001; 0.008 |
| mild sun | 432; 200 | 5%; 7% | 0.001; 0.001 |
| noon | 26,400; 15,800 | 55%; 56% | 0.009; 0.008 |

With vars alone, a crash at full load was 0.058 pu over no control.

| also tried | result |
|---|---|
| Those shared vars by day too | 6 to 8% curtailed at full load, but a crash 0.026 pu over. At noon it still took 57%. |
| A spill that is quicker in weak sun | It overshot, and a crash at noon was 0.015 to 0.022 pu over. |
| A later curve on the low side | It had been propping up what the regulators see: 0.018 pu over at full load. |
| The room in a silence too | Needless curtailment. There a device holds its spill over one margin of slack, not two. |

**Still open.** Half of the noon sun is curtailed. Upstream the wires are mostly reactance, so for the same relief at a home, vars wind the taps further than a spill does: less curtailment means a worse crash.
