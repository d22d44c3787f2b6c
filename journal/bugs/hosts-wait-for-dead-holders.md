# Sound hosts waited for dead ones after a mere restart of the grid process

**How it showed.** With two hosts dead, a grid process that restarted on its own data never measured their neighbors again, although those had run on. With a tenth of the hosts dead, 39% of the others in `cloud` have two dead holders among 48 hosts, and 64% among 96 (the mean of 50 draws). A new cluster with as many missing did the same, past `--wait-s`. Among three hosts, one that restarted or froze with the grid process waited for a dead third.

**Cause.** Every start was treated as if the grid process's data were lost, and every host might be a replaced one.

**Fix.** A host that ran on, and saw the tick at which the grid process's data and record end, confirms that data. It would show a successor, so that host needs no holders. Among three it also vouches that no reservation is hidden. A host that has stood still for 2 s says so, and confirms nothing. Nor does one from whose own word the data was rebuilt. A first reservation now needs half of a host's holders, so a majority that knows of none proves that the host has never run.

`--give-up`, left on, had two faults. A host that was given up did not count when it answered, so another's death stopped the rest. And its copy of a change was passed over if it answered a moment after the others, which lost the change. It now gets 1 s, and counts if it is there.

**Undone in part.** Confirmed data [lost a successor's changes](cut-off-host-confirms-a-backup.md), so a host that ran on now needs witnesses, though still no holders.

**Not mended here.** The wait after a power cut: see [dead holders after a power cut](dead-holders-after-a-power-cut.md).

**Tests.** `tests/cluster/test_grid_waits.py`.
