# Fixed loads were added to the file

**Found by** outside testing: `fixed-loads-added-to-the-file`.

**How it showed.** A fixed pump of 300 kW gave 36% too many losses.

**Cause.** The file's kW were divided by all the load, although fixed loads ignore the multiplier.

**Fix.** The multiplier is that at which the fixed and the moving loads add up to the file's kW or kVA. Generators do not count. Hours in which the fixed loads alone draw more are named.

**Test.** `tests/opendss/test_years.py`, the whole feeder's load.
