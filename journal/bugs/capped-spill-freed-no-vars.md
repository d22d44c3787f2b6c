# A spill that its owners had capped freed no barred vars

**Found by** a tester, in pairs against e78a57e6, on the day that [the bars went into the plan](../decisions/bars-in-the-plan.md). It was never released.

**How it showed.** With `most_spill = 0.1`, road 6303 with its source at 1.046 pu went from 33 bus-seconds out of band in 300 s to 2,035. The audit excused that by the wires. Another road rested at 1.059 pu.

**Cause.** Bars are claimed as if nothing spilled, and the vars return over the second half of the spill that makes room for them all. A roof that may not spill that far got few or none back, though its transformer had room.

**Fix.** Where the cap comes first, the vars that fit at the cap return by then (`relief/freeing.py`). Roofs with no cap are as before.

On ten fresh roads with caps of 0.05 to 0.3, and sources raised by up to 0.012 pu:

| | bus-seconds out | break voltage | curtail needlessly | break any promise |
|---|---|---|---|---|
| e78a57e6 | 1,080 | 3 | 3 | 6 |
| bars in the plan | 2,343 | 4 | 2 | 7 |
| with this fix | 1,197 | 3 | 7 | 9 |

Voltage comes first, so it was taken. The needless curtailment is probably the verdict that the decision describes, but it was not traced.

**Tests.** `test_roofs_whose_owners_cap_their_spill_get_back_the_vars_that_fit`, and `test_a_spill_frees_the_vars_gradually_and_never_more_than_fit` with caps.
