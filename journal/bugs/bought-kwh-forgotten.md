# Rolling accounts forgot purchases

Found by the outside check of 0a5b6a60 (records/bought-kwh-forgotten). 0.01 kWh was booked where meters showed 0.12.

**Cause.** The charge that control had moved began at 0 in each period.

**Fix.** It is remembered, and goes into the next edition by name.

`tests/endless/test_seams.py` shows it.
