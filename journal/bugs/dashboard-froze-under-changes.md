# The dashboard froze under a bulk change, and missed what operators did

**Seen.** After `set-capacity --csv` of a fleet, the pictures stopped for the rest of the run. An installed device was in no panel. Requests were not among the
events, but for an enrollment at 0 s. A cut roof had "0.0% of its sun lost".

**Causes.**

- For each block of each region, the live audit parsed the whole log of requests again, and at each commit it paired every request with every change. It fell 15 s
  behind, and the recorder then dropped it for good.
- The page's list of devices was fixed at the start.
- The event at 0 s only keeps an installed device absent until it is enrolled. And a device that had no measurement yet gave tick 0 as the time, which the client logged.
- The record's `sun_kw` is after the cut, so the account never saw what the cut took.

**Fix.** The log is read once, and only the devices that just changed are paired. But any load can put a watcher behind, so speed alone is no cure: one thread now
empties the pipe into a backlog of 10 s, and the audit reads what it missed from the record. A state names its count of devices, and a page that has another fetches
the world again. `derated_kwh` comes from the scenario's weather. It stands apart from curtailment, so that rules are still compared on what control cost.

**Tests.** `tests/web/test_changes_in_a_run.py`, `tests/web/test_small_truths.py`.
