# The standing page showed old and missing readings as "ok"

**Found by** the outside check of 0a5b6a60.

**How it showed.** Rows stayed "ok" after the server had ended, and with 134 of 168 devices dark. When the cluster stopped, "Out of band" fell to 0. The next run in the folder had the old name.

**Cause.** Rows were redrawn only on an answer and had no age. Sums over no reading were 0. The plan was read once.

**Fix.** Each answer has its age and its plan. Without one under 10 s old, rows are `stale`. A zone with dark devices is an `OUTAGE`.
While devices are unseen the count is a gap, or a separate line "at least". A plain gap would have emptied that chart for good in a fleet with one dead box.

**Tests.** `web/test_fleet_blind_spots.py`, also against agents and against hosts with a folder each.
