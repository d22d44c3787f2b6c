# A plain restart of a grid process took 11 s

Found by `benchmarks/change_drill.py --kills 4`, which exited with 1 for gaps of 11 to 12 s. The kills were a wrong guess: in the logs, both long gaps came at a restart by SIGTERM.

**Cause.** At SIGTERM a grid process audits its last minutes for up to 5 s of processor time. The audit's kernels were compiled only then, which took 14.2 of 16.7 s in a profile. So each stop spent the whole 5 s and booked nothing. The start took 4 to 5 s more.

**Fix.** A start that has to compile takes the audit's kernels along. A process whose folder has a later edition is surely being restarted, and leaves the audit to its next start.
To load the audit at every start was tried, and cost each 0.45 s.

**Measured.** The longest gap at the drill's first restarts went from 11.1 s to 5.4 and 6.8 s. Whole runs had 9.1 and 10.3 s, so one still exited with 1. That gap is where the drill keeps a host down until its killed grid process is back: 6 s, of which 1 s is the wait for that host, and then 3 s for the host's own start.

**Cost.** The first start of an installation compiles for 14 s of processor time more. A grid process that gets SIGTERM after a `prepare`, and never starts again, leaves its last minutes to `check`.

The special case for a later edition was [undone](../bugs/bug-sigterm-after-prepare-booked-nothing.md), with its test.
