# Purchases were invented after an outage

Found by the outside check of 0a5b6a60 (records/bought-kwh-invented-after-outage). 0.35 kWh was booked where there was none.

**Cause.** The battery left alone never carried its home.

**Fix.** Both batteries now do.

`tests/audit/test_evidence.py` shows it.
