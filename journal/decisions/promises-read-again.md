# The manual, held against the promises

The outside check of 0a5b6a60 listed 16 contradictions in the documents (a), and 22 places where they promised less than before (b). Each was read again against the manual and `--help`, and some against the code. Nothing was measured for this.

## Mended

| items | how |
|---|---|
| a1, a3, a6, a10, a11, a12, a14; b3, b13, b16 | already, with the fixes |
| a2, a4, a5, a7, a16 | the wording. `campaign` did take `module:Name`, and now says so |
| b2 | [the product](../bugs/ramp-beside-a-moving-job.md). The manual still named the audit's old allowance |
| b14, b15 | put back: 404, rounding and a refused `engage`; the others were. Only the 20 s for twins is not, since nobody has measured it again |

## Left, as known issues

| items | what is left | why |
|---|---|---|
| a8, b17 | the group's ratio lasts until 4 s into a silence; a restart begins its fallback anew | a change to control needs paired runs. Not tried |
| a9, b18 | beside own regulators a zone gives up fairness, and may spill before its vars are used | the taps take the vars back |
| a13, b1, b7 | safety on agents, and cuts that only commands hold | Modbus has no fence, and settings wear the inverter's memory |
| a15, b8, b21 | changes and starts wait for most hosts, or for room on their disks | the alternative can lose a change |
| b4, b12 | an order can come late, or lapse on two bad disks; `wisun150` is unfair | see their rows |
| b5, b20 | posted orders and unlogged changes are not judged | the record does not have them |
| b6 | a look at a job, and a guess at the sun | SunSpec shows neither under a command |
| b9 | conflicts have 4 to 8 minutes in a rolling audit | the manual said 20 s for a full record, which holds only for buses that the weather brings back. A deadline would change the campaign's counts. Not tried |
| b10 | two ties in series, slow news, silent switches on imported feeders | not tried |
| b11 | nobody commands during a handover | all processes change placement at once |

The rows for a8, b5, b10, b11 and b20 have no test, and that for b6's look only one that bounds it.

## Left by design

All but b22 and the sweep have a row among the known issues. So has a limit that is newer than the list: by default an agent spills no sun.

- **b19, b20, b5:** the audit's excuses that the promises lack, its 2% for totals, and its 30 s for an ordered band. All are in `docs/audit.md` or `docs/orders.md`, and [most are derived](audit-allowances.md). They were not tightened here.
- **b7:** a cut ends off the grid, where the promises forbid any command.
- **b6:** a battery with a job gives no kW of headroom on agents, since a command would hold the job back.
- **b5:** the manual now has a sweep take only orders that have ended.
- **b21:** one host, or a box with no neighbor, has one copy. No design can help that. "Recorded, but not in force" now exits with 4.
- **b22:** "every bus" is still every customer: a bus is left out only if the tables say that it has none. The comparison with no control is promised again, and [the tripped roof](../bugs/retirement-beside-a-tripped-roof.md) is mended.

## Checks that had been eased

The same check listed these. Each was read against today's code. Those that it called justified are left out.

| commits | today |
|---|---|
| be122eb6, c6de08bb, 60d8629e | The ramp beside a job is judged again, and safety has no exceptions. What agents break is in the known issues |
| 492149cb | The drills' judge demands the ramp from the output |
| ef7dd2c3, 53a1dfbe | Both 5 s timers are gone |
| c4e31624, 53100711, 4576e128; seeds 455019 and 450050 | Plain tests again, which allow no breach |
| 4e3a5220 | Still an expected failure |
| e09943ed | Seed 470204 is still a plain test. Its cause was not looked into |
| f82c9d22 | The rule stays, and `docs/audit.md` states it |
| 79cf4a58, f87831ca | Both stay. Collisions excuse nothing, `wisun150` has its known issue, and `validate noon` warns of it at 46% of the air |
| 0d8a8ae7, 8bf8511d | The 20 s to learn of an order, and the controller's own word, stay. Both are known issues |
| 401aefb3 | The 2% for a cut to 0 was called harmless, and was not touched |
| expected failures with no bound | `tests/known_sizes.toml` bounds many. The last four that took any `AssertionError` now take only their own breach |
