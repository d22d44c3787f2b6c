# The probe ignored a pause and a reserve

**Found** by the outside check of 0a5b6a60: probe-runs-through-pause and probe-spends-ordered-reserve. It moved a paused roof, and discharged a battery below an ordered reserve.

**Cause.** It watched only for changes since its start, and its bounds knew no order.

**Fix.** It refuses to begin while idle. The reserve is among the bounds of every write. It also stops if the inverter is put in service mode meanwhile.

**Cost.** None.

**Test.** `tests/agent/test_stated_settings.py`.
