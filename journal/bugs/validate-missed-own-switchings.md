# `validate` missed a scenario's own switchings

**Found by** the outside check of 0a5b6a60, `studies/validate-misses-own-transfer` and `studies/idle-switching-not-warned`.

**How it showed.** No warning came for a transfer that leaves 0.947 pu at `load = 1.6`, nor for one whose two verbs were swapped.

**Cause.** Transfers were tried in two fixed weathers, and an event was idle only if it selected no device.

**Fix.** Each single transfer is also tried in the scenario's hardest weather, and each state that its events leave on ties in the weather of that time. A switching is idle if it changes neither the switch nor what was reported of it. So is a `program` with no battery, or `solar` with no roof.
It costs two more solutions at rest for each transfer.

**Tests.** `switching/test_validated_switchings.py`.
