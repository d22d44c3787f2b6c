# Ctrl-C broke the promise of voltage

Found by the outside check of 0a5b6a60 (records/ctrl-c-breaks-voltage). The last ticks had nobody running.

**Cause.** Hosts stopped while the grid went on to a whole second.

**Fix.** The launcher stops grid processes first, so a stop takes both times in turn.

It has no test of the project's own yet.
