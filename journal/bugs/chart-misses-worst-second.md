# The chart of messages peaked below the worst second

**How it showed.** 6,055 messages in the chart, and 7,040 in the table beside it.

**Cause.** The chart had whole seconds, and the table any ten ticks. A burst straddles two seconds.

**Fix.** `series.npz` (format 2) has the messages before each tick, so the chart shows the busiest ten ticks that begin in each second.
A peak for each region would not do, since those do not add up. Format 1 is still drawn by whole seconds.

**Test.** `tests/web/test_one_figure.py`, second test.
