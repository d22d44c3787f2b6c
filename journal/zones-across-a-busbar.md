# A healthy feeder spilled for a weak one on its busbar

**Found by** a review. It was what [parting zones by source](zones-across-substations.md) had left.

**How it showed.** In balanced tables, a healthy feeder lost 59% of its sun at noon, and the audit kept promise 6. It took a zone written across both feeders, or tables with no feeder names, whose default is one zone.

**Cause.** Only imports were parted at a stiff busbar, and the audit goes by the same parts.

**Fix.** Balanced tables are parted by the same measure, at buses of no feeder. At 1 kV or less only named feeders are, or each service drop would be a zone. A zone that is not parted further keeps its name.

| also tried | result |
|---|---|
| Part at every stiff fork, as in an import | It split 8 of 80 generated scenarios. |
| Part every branch of the busbar, whatever its name | It split one named feeder, which `independent/test_doctored.py` caught. |
| Part wherever the feeder's name changes | It would split a lateral with a name of its own from its feeder. |

**Cost.** Such feeders no longer lend each other vars. To keep them one zone, give the busbar a `feeder`. The campaign does that for its opposed branches, so that they stay as hard. With a forced switching it does not, so such a seed may be parted once it is written and loaded.

**Tests.** `tests/control/test_one_busbar.py`.
