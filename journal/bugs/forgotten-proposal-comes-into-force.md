# A proposal from a forgotten run undid an acknowledged change

**How it showed.** A run of which no answering disk knew had left a proposal of epoch 2 on one absent host. The next run went on under epoch 1, and acknowledged a cut. At the next power cut the proposal had the higher version, and came into force.

**Cause.** Versions are ordered only as long as epochs rise, and here they had gone back.

**Fix.** Epochs skip all that was reserved whenever the grid process's data is not confirmed, and again when a late host knows of a higher reservation. Among three hosts that comes before any change, which needs that host.

**Wrong guesses.** Counting the proposal's copies, or comparing its requests with those in force: neither tells it from a change that a shared disk has lost.

**Tests.** `test_a_forgotten_successors_proposal_undoes_no_later_change` and the next, in `tests/cluster/test_grid_waits.py`.
