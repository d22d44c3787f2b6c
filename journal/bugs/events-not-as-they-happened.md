# The list of events was not what happened

**Found by** the outside check of 0a5b6a60.

**How it showed.** Events after the 200th were dropped. A repeated request succeeded at the time of its failure. A stuck switch "opens". `fairvolt switch` and a request with `--id event-42` left no event. A resume named a hash, a `program` counted roofs, and "not real time" came twice.

**Cause.** Tries of one id were merged, and the prefix `event-` marked the scenario's own requests, also for the audit. Nothing recorded `fairvolt switch`. The rest was wording.

**Fix.** The newest are listed, and each try. The commands mark their lines `by_hand`. `fairvolt switch` has the grid process note an event `told`, as orders are noted, so it works with a folder for each machine.
Noting it as a stuck switch's report would have needed no new kind, but the wires and the audit take those from the scenario at its start.

**Tests.** `web/test_what_happened.py`: those on events, tries and lateness; `switching/test_switch_command.py`.
