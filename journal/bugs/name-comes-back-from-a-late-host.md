# An installation came back under a name that was given out since

**How it showed.** An installation reached one host and was never acknowledged. Its grid process lost its data, and told another grid process that the name was free. Then that host came back, and the installation with it.

**Cause.** A ledger takes any line that continues it.

**Fix.** Beside other grid processes, each start adds a line with a random number, and calls no name free until a majority has it. An older line no longer fits, on whatever disk it lies. `GET /v1/installations/NAME` says "installed" only of what a majority has.

**Dropped.** Refusing late lines once the process has caught up: its next start would take them. Waiting for every host: one dead host would stop installations everywhere, and an old disk of the grid process would still bring the line back.

**Found on the way.** A grid process that gave up such a line took it again at its next start, from the quickest host that had it, and exited again. It now tells those hosts to give it up too.

**Test.** `test_a_name_that_was_called_free_does_not_come_back` in `tests/cluster/test_installations.py`.
