# A cluster that was stopped for good left its last minutes out of the accounts

**Found** by a review of the 5 s that `grid` gives its audit at SIGTERM. At 40 regions that was too little for a minute of ticks.

**Cause.** Only the next start booked the rest, and a longer wait at the stop would leave the fleet without commands during a restart.

**Tried and undone.** `fairvolt check` booked the ticks of each stopped grid process. A tester froze such a `check` while a new edition began, and it booked 154 s of sun into a run of 91 s (3 of 3).
A lock against that would let a `check` hold up control. Minutes that wait in `detail/` are the lesser fault, so the bug stays open.

**Test.** An expected failure in `endless/test_backups.py`.

**Weighed later, and not built.** A sealer that outlives the grid process is killed with it by systemd, a container or a shutdown.
To keep stepping while the backlog is judged would get the process killed after a supervisor's 10 s, and leave a hole.
