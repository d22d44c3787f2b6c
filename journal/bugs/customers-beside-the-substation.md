# Customers beside the IEEE 8500's substation stayed high for good (eased, and open)

**Found by** running the imported noon and a broken cloud past the 130 s at which the noon ends.

**How it showed.** Once the capacitors have closed, at about 100 s, up to four customers beside the substation stay at 1.050 to 1.054 pu, mostly until the run ends.

**Causes.**
1. A zone whose vars backfire shared a ratio of 0.3 at most, which most of its devices exceed anyway.
2. A device asked for that only with its own reserve spent. Local control spills only for a device's own bus, so the guardian of an unmetered one could wait for ever.
3. [Two errors in margins](taps-passed-for-no-load.md).

**Fix.** Once a bus has been out for 9 s of a minute, such a zone shares all of its headroom, beyond 0.3 in steps that move its far end by 0.01 pu. A guardian whose own bus has room then asks without being spent.

Three fleets, seeds 71 to 73, on `fsk150`. Noons last 250 s and have 693 kWh of sun; broken clouds 300 s and about 660.

| before, after | longest spell, s | kWh curtailed |
|---|---|---|
| broken cloud; the first two with real meters | 97, 21; 188, 92; 120, 120 | 70, 66; 68, 60; 36, 36 |
| noon | 126, 22; 149, 149; 124, 124 | 100, 85; 103, 79; 105, 100 |
| noon with real meters | 113, 26; 147, 147; 19, 19 | 135, 135; 136, 123; 157, 155 |

Late ticks fell from 12,049 to 7,757. None of these runs does harm, and **none keeps the voltage promise.**

| also tried, on seeds 1, 9611 and 9612 | result |
|---|---|
| Sharing after 2 s, not 9 | On the fleets above only 4,920 late ticks. But two of four noons of 130 s with real meters were newly late, one for 18 s. The other rows build on this one. |
| Sharing a ratio of 1.2 | Shorter spells there. On the fleets above 8,276 late ticks, without the second mend of margins. |
| Sharing all of the reserve | The phases ring between 0.88 and 1.26 pu. |
| Steps of any size | Harm in one of five runs. |
| Steps of 0.005 pu | Spells of 20 to 79 s in runs of 170 to 200 s. |
| Keeping 30% of the vars in hand for a capacitor's jump | 1.6 to 2.2 times the curtailment, and no run in time. |
| Spilling half of a jump at once | No run in time. |
| No respite for the far end | Peaks of 1.15 to 1.16 pu, from 1.11 to 1.13. |
| Asking after 0.5 s out of band; spilling from 1.046 pu | No run in time. |

**What is left.** The substation's regulator is set to 1.054 pu. With all vars spent and the capacitors closed, only a deep spill of the whole zone would move these customers.

**Test.** `test_customers_beside_the_substation_of_the_ieee_8500_come_back_once_its_capacitors_have_closed` in `tests/control/test_imported_feeders.py` bounds the spell, and is an expected failure for the rest.
