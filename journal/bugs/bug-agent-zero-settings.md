# A rate of 0 was passed over, and a `WMax` of 0 blocked a release

**Found** as leads by the outside check of 0a5b6a60 and a tester, and then on the bench. A battery was charged at 2 kW with `VAChaMax` at 0.

**Cause.** Some inverters show 0 for a point that they lack, so a 0 counted as "not stated".

**Fix.** A 0 in `VAChaMax` or a rate of model 802 binds the agent's commands until the battery's own job has passed it. It never holds that job back.
A release leaves a `WMax` of 0 alone and puts back the rest. That 0 may only hide the agent's cap, so the cap stays owed, and goes back if it shows again. The answer says so.

**Cost.** A battery that shows such a 0 by mistake gets no kW that way until its job has run that way, after each start.

**Impossible.** A Fronius counts `OutWRte` from `WChaMax`, so while that is 0 every percentage stops its discharge, and only no command does not. That would pass the cut.
A hybrid that states no discharge rate gives no whole from which to count, so only 0 is sure to be inside the cut.

**Test.** `tests/agent/test_zero_settings.py`.
