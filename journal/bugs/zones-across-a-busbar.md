# A healthy feeder spills for a weak one on its busbar

**Found by** a review. It was what [parting zones by source](zones-across-substations.md) had left.

**How it showed.** In balanced tables, a healthy feeder lost 59% of its sun at noon, and the audit kept promise 6. It took a zone written across both feeders, or tables with no feeder names, whose default is one zone.

**Cause.** Only imports are parted at a stiff busbar, and the audit went by the same parts.

**Fix, of the verdict only.** The audit judges a spill on each feeder of a stiff busbar, which is a bus of no feeder. At 1 kV or less only named feeders count, or each service drop would. The spill is a known issue.

| tried | result |
|---|---|
| Part the zone itself by that measure, as `ZONE@BUS` | It ended the spill, and was undone. A tester showed that unchanged tables then lost their zone's name: a scenario's orders were refused, `prepare --agents` refused the new links, and `prepare` [took a reserve off half a zone](leavers-lose-reserve.md). The case `resumed-zone-still-excused` could no longer pause its zone. A pause that finds no zone is worse than a spill. |
| Part at every stiff fork, as in an import | It split 8 of 80 generated scenarios. |
| Part every branch of the busbar, whatever its name | It split one named feeder, which `independent/test_doctored.py` caught. |
| Part wherever the feeder's name changes | It would split a lateral with a name of its own from its feeder. |

A fix must give such a zone a ratio for each feeder, and leave its name, orders and links alone.

**Tests.** `tests/control/test_one_busbar.py`.
