# A killed `prepare` stranded the cluster

Found by the outside check of 0a5b6a60 (`upkeep/crash-in-prepare-strands-cluster`, `upkeep/killed-prepare-cannot-be-repeated`).
After a kill between two of its files no process started, and `prepare` needs a running one. With `--add-host`, it could not be repeated even on a running cluster.

Files were replaced one by one. The copy of the last edition had no shares, no process read it, and `prepare` took its addresses from the half-replaced folder. A process also noted an edition before it had loaded it.

The last edition is now kept whole, and its removal is the one step that brings the new one in (`wire/last_edition.py`). A start waits for a `prepare` that is at it, and undoes one that was killed.
`prepare` reads only the kept copy. An edition is noted once the process is ready, and a start that a `prepare` overtakes exits with 1. It costs a second copy of the shares for a moment.

Not taken: to finish the killed one. The next `prepare` may have other tables or hosts, and would be refused until a handover that nobody wants. A link to the present edition would change what users copy.

Tests: `tests/cluster/test_changeover.py`, which kills it at each file.
