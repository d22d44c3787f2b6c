# Agents recover through a majority of their neighbors

## Problem
At b27fd7b an agent's own disk was its commit point, and a second protocol outside the pure step asked the neighbors for a newer version. Trials with
real processes lost acknowledged changes:

- An old disk said that it had caught up, took a retrying `--scale 0.8` before any neighbor had answered, and acknowledged 0.8 in place of 0.4.
- Its epoch came from that disk too, so later changes got lower versions than earlier ones, and a plain restart undid a cut.
- A thawed box saw the controls lapsed, took that for a free inverter, and wrote 11 times past a cut and a release.
- Engagement and its one remembered id were on that disk alone.

The seeded schedules saw none of it, since they ran only the pure step on inverters that keep epochs.

## Options
Weighed by argument; only the last was built, in fb6c227.

| option | |
|---|---|
| Mend the second protocol: never answer before the neighbors have | Leaves the twin, as nothing tells it that it was replaced, and leaves it all outside the schedules. |
| Store on any two neighbors as hosts do, and ask all but one at each start | With 8 neighbors, two dead ones would stop every restart. A kept disk cannot skip the wait, as it looks like an old one. |
| Count the agent's own disk in the majority | It is the very disk that may be old. |
| **A majority of the neighbors grants the epoch and holds the record** | This is Paxos with the epoch as ballot. Records, copies, searches, ids and pages stay the hosts' own code; only the grant and the commit differ. |

[Before](agent-fencing.md) I had refused a vote because an island could never restart. That is now the price: an island cannot tell its disk from an old one,
so no design can both restart there and keep the promise. Its inverter falls back to its own settings. A running agent needs no vote, and drives on.

With 8 neighbors and 20% loss, a start takes 2.2 s at the median and 2.9 s at most, of 30; with one neighbor dead, 2.8 and 3.6 s. That overlaps the 3 s for which it must
wait for its last command to lapse. Confirming the new lease does not overlap.

## Decisions inside it
- **The newest version is stored again under the new epoch.** Acting on it as found looks enough. But a dead start may have left a higher proposal on one witness,
  and the next start would prefer that to what this one acknowledged.
- **The probe's findings travel in the record**, as bytes that the registry does not read. With only a flag, a replacement would have to probe again, and would take the
  agent's own timer settings for the values to put back. The driver's `save` became a replicated write, and the driver did not change.
- **A new lease is confirmed; a freeze alone is not the test.** A twin that runs on, cut off from the radio, never freezes. It does see its controls lapse when the replacement releases them.
- **A doubter asks about its old epoch.** Claiming a new one would be as safe, but every thawed box would evict its replacement.
- **One refusal does not fence.** A start that died in mid-claim leaves a higher epoch on a few witnesses. Only refusals that rule out a majority do; fewer lead to a new claim.
- **A release is obeyed before it is stored.** A cut that cannot be copied is given up after 3 s, but somebody who releases an inverter wants it left alone.
- **A cut outranks the ramp at a takeover.** If the inverter's own settings have gone past the cut, no command can keep both.

## What the schedules found
The first 400 passed, which is also what a blind judge would say. So I took parts away, and counted the failures in 50 schedules:

| without | as first written | with partitions that shift under an empty disk (fdc6178) |
|---|---|---|
| the witnesses' versions | 50 | 50 |
| all doubt | 9 | 10 |
| the confirmation of a lease | 1 | 2 |
| a majority: one witness will do | **0** | 12 |

I had thought that a quorum of one must fail at once. But a broadcast reaches nearly every neighbor, and a start waits for them all, so only a partial partition tells the two apart.

| found in | fault | fix |
|---|---|---|
| reading the code | A witness that missed a change never got it, so the loss of a box and one neighbor could lose it for good. | The checks copy to every witness, and each schedule ends by losing two disks (10332ef). |
| 2 of 1,000, at 40% loss | A witness stayed without a copy for over 100 s. Its one notice was lost, or parts of the one whole record that was sent. | A claim, which is repeated, is the notice. The whole record is sent until it is stored (26dc463). |
| 2 of the next 1,000 | A cut was acknowledged on a reading inside the new rating, while the command before was still moving the output out of it. | The version is echoed only with a reading from after its first write and the dead time (8463c9b). |
| hosts, on looking for the same | With one poll a second, 9 of 12 runs of 48 cuts had one acknowledged early. The hosts' schedules never poll. | The acknowledgment waits out two polls and the dead time (eaca9a7). Then none of 12. |
| the pilot | A thawed agent keeps its epoch now, so the audit counted its first command's ramp from neutral, not from the output. | The pilot's record numbers each lease. |

Not covered: the Modbus driver, which has threads and is a stand-in in the schedules, and a write that is in flight at a freeze.

**A false alarm of the schedules.** Seed 2100490 held a box's rating against what was acknowledged, while an order that had been planned earlier was in force and about to be acknowledged.
The schedule had waited for open requests first, and then no longer looked for them. It now compares a box only while none of its requests is open.
