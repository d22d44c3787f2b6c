# The pages misdrew outages and transfers

**Found by** the outside check of 0a5b6a60.

**How it showed.** A dead bus had a history of -3.2768 pu under "all in band", and its lost sun went to trips. After a transfer the charts showed the old zone, and the accounts changed zone with the slider.

**Cause.** The integer for a missing value won the minimum. A feeder's zones were worked out once, while the accounts read those of the frame: each should have done as the other.

**Fix.** Dead buses are gaps, and are counted. Charts follow the frame's zones, and accounts keep the tables'. Trips and outages share one column of the accounts, so the words name both.

**Tests.** `web/test_what_happened.py`: the first three. `test_switched_map.py` had asserted "all in band" in an outage.
