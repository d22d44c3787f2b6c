# One odd model ended or stalled the scan

**How it showed.** A count that was "not implemented" in model 705 hid model 713, so a battery was taken for solar. A garbage count stalled
the scan.

**Cause.** pysunspec2 builds every model, with as many rows as its counts say, and its error was taken for the end of the map.

**Fix.** `models.py` steps over the models that are not used, and takes the rows of the others from their length. A read of over 125
registers, or past the last address, counts as refused.

**Test.** `tests/agent/test_maps.py`: its first two tests.

**Other ways, and what is left.** Stepping over unused models was not enough: 714 and 160 are used, and have rows too.
