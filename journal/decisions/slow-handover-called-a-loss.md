# A slow handover logged a lost change

A lead of the outside check of 0a5b6a60. While two hosts had yet to move, the log and `status` said "this host has lost a change".

**Cause.** That wait shares its code with the one after a real loss, since `--give-up` ends neither. A new code would stop hosts of earlier releases, so the words now claim only what is known of both: other hosts may have a change that this one lacks.

Test: `tests/cluster/test_giving_up.py` reads them.
