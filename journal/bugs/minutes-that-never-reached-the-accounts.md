# Minutes that never reached the accounts

Two single faults kept a rolling record's ticks out of `accounts/`.

## A grid process that is stopped for good
At SIGTERM it has 5 s for its last minutes, since a supervisor may be restarting it. Only its next start booked the rest.
`check` now seals the regions of every grid process that has stopped, just as Ctrl-C would have. It holds the writers' lock meanwhile, and gives way within one block when a new edition knocks, since nobody commands while that waits. A read-only record is judged as before.

At first it skipped regions whose ticks all lay in sealed periods. That misses a stop between a period's findings and its accounts, so it now passes over all of them.
A grid process that was killed is not known to have stopped, so its minutes still wait for its next start.

## A bad sector
A read error must not make a hole, since it may pass. So one unreadable piece of `detail/` stopped every later period, until the budget was spent.
Each failure of the sealer on a piece is now counted in a file beside it, since each try is by another process. From the third on, the piece is a hole whenever it cannot be read: 8 minutes after the first, on a running cluster.

- Only `EIO`, `EBADMSG` and `ENODATA` count. A lack of rights, memory or descriptors says nothing of the piece.
- Nothing is moved or deleted, so a piece that can be read at the third try leaves no hole.
- Several bad pieces take two more tries each. To probe all pieces at the first failure would be quicker, but would write off a whole period when the disk is away for 8 minutes.
