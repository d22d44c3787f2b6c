# Lending a job's charge can leave a later peak worse (open)

**Found by** the outside check of 0a5b6a60, `records/drained-job-worse-than-none`. Nearly empty batteries hold a sag of 0.002 pu. Then comes a peak that their jobs would have carried, and customers fall to 0.915 pu.

**Cause.** The reserve lends all charge above the floor.

**No design keeps both promises.** Take two runs that are alike until a sag ends, where vars alone cannot hold that sag; in one a peak follows. Promise 2 demands kW in both for as long as there is charge, and a controller cannot tell them apart. Let the sag last until the least such kW have used the charge up. The peak then finds none, and promise 6 breaks.

A smaller guard would only move the edge: the case spends 2.0 kWh, and the least would be 0.9. An owner who needs the charge can keep it with `vars_only`.

**Test.** `test_a_peak_finds_the_charge_that_its_job_would_have_kept` in `tests/programs/test_lent_charge.py`, an expected failure.
