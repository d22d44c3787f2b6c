# A record that rolls, and an audit that follows it

A cluster ended after 7 days at most, a day of Harrowmere took 158 GB, and the audit ran only at the end. For years of running it must go on
through kills, upgrades and 200 installations a day, in flat memory.

## Options

| design | why not, or why |
|---|---|
| One auditor for the life of a grid process, pickled now and then | Not built. An auditor cannot take in a device; a pickle is void after an upgrade, and can run code from a folder that somebody sent; and its series and states grow |
| A folder for each period, each an ordinary record | Not built. A spell or an epoch that crosses a seam is misjudged, and readers of `devices.parquet` would have to know the layout |
| A fresh auditor for each period, with a lead-in and a small memory | Chosen. It costs 1.5 times the audit's processor time |

A period is 240 s and the lead-in 120 s: the longest look back is a shock (10 s), the 30 s after it, and a calm minute. At the seam the auditor
forgets what it found, since a cold start finds things that are not there, and takes over what no lead-in can show: the highest epochs, crashes that are not over,
the start of each open spell, batteries' floors and the largest ratings. Periods are joined by the code that joins a simulation's parts.

Each roll is a process of its own. The month's file is its only commit, so a kill at any write counts each tick once.

`benchmarks/audit_in_periods.py` holds this against the audit in one piece, on scenarios of the campaign with four seams each. Every state, every count and
seven figures were the same in 40 of 40: seeds 9100 to 9123 under `corridor`, and 9200 to 9207 under `local` and `ratio`.

On Harrowmere in real time, a roll took 26 s of processor time and 418 MB.

## What would have gone wrong

- The summary drops every timed breach if the machines ever fell behind. Over years, one stall would have hidden them all. It now goes by period.
- A conflict whose buses never came back was judged at the end of the run, so never.
- Times in a scenario were cut to 7 days, meaning "never". An event on day 10 would have come on day 7, and a controller that was down for good would have returned then.
- The folder's list of files took two lines for each piece. Rolling pieces are not listed, so no new run may replace such a record.

## Ten years

Ticks on the wire are unsigned, and last 13.6 years. These did not:

| what | failed after |
|---|---|
| a cut-off controller's time since the weather moved, as a difference of two float32 silences | 24 days of silence |
| seconds of groups in the series, float32 | 194 days |
| pieces sorted by a tick of 9 digits; a host's "for ever" of 1e8 s | 3.2 years |
| the audit's and the inverters' "never", 2^30 | 3.4 years |
| int32 ticks in inverters, reports, polling, the ramp check and short spells; times on the pages | 6.8 years |
| ticks since a controller's last news, and since a radio last heard anything | 6.8 years of that |

Reading found most. The test led to the first, polling and the last two: it starts the clock at ten years, and moves every array that has counted two equal spans in a row on by ten years.
Other float32 timers stand still at 24 days too, which is harmless, since all are compared with minutes. Zone time is a double, and its 16-bit marks count from a frame's stamp.
