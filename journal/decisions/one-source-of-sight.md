# One source for status, dashboard and alerts

Nothing warned when a whole street was out of band. An operator needs a line for each zone, a page and alerts, for hosts and for agents.

| source of the figures | why not, or why |
|---|---|
| The record and its audit | Sees every bus, but agents have no record, a grid process may be on another machine, and a piece is 10 s old |
| Listing every device, as `status --all` does | Takes up to 25 ms of each of a host's ticks while it lasts, and knows nothing of how long a spell has been |
| Each process sums its own devices by zone, once a second, and serves that as metrics | Chosen. `status --summary`, the dashboard and Prometheus read the same page, so they cannot disagree |

Only sums and extremes are served, since a zone lies on several processes. The folder says which devices a silent process should have had.
A reading counts as out of band only beyond its meter's error, so that noise at the band's edge makes no long spell.

No host knows all that a radio hears. But range is mutual, so the airtime that radios cause others, which each knows from commissioning, adds up to the load that they bear.
In a minute of overvoltage on `fsk150` that sum is within 2% of the audit's, and time out of band and curtailment are within 10% (`tests/endless/test_sight.py`).

`prometheus_client` ends every counter in `_total`. Three did not, so they are also served under their old names, untyped.
