# One load's shape drove all

**Found by** outside testing: `one-loads-shape-drives-all`.

**How it showed.** 1,600 kW of homes followed 5 kW of street lamps.

**Cause.** The mean was of only those loads whose shape lasts a year.

**Fix.** Each load that follows the multiplier counts. A shorter shape repeats and a load with none keeps its kW, as in OpenDSS. An earlier import keeps its old mean until it is imported again.

**Test.** `tests/opendss/test_years.py`, each load counts by its size.
