# In a handover, two new hosts told each other that there was no pause

**Found by** `tests/cluster/test_changing.py`, in 3 of 20 runs on busy cores. Paused inverters got their curves back for a second.

**Cause.** Orders moved only with the devices that held them. One new host had its devices from a lost disk, and another from a source that was late. The two then made a quorum that lacked the pause.

**Fix.** Each source gives each host all the orders that it has (`host/holdings.py`).

**Cost.** One controller on each host keeps other zones' orders.

**Test.** The last of `tests/orders/test_new_tables.py`.
