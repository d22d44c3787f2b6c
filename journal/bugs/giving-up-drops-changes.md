# `--give-up` dropped acknowledged changes and installations for good

**How it showed.** Three of five hosts acknowledge a change. The disk that one of them shares with the grid process goes back, and the other two are given up, as `fairvolt status` advised. The change was then gone for good if that device was changed meanwhile, if the data was lost again, or if hosts had been given up at two starts. Reading the code showed a fourth way: the start's own line took the place of an installation that only the absent hosts had.

**Cause.** Giving up shrank the quorum that a start reads from, so it no longer met the quorum that a change was written to. The earlier mends saved the tallies with which each host had gone on, to notice a loss afterwards. That evidence was on the very disk that had failed, and could not undo a later change.

**Fix.** Giving up lowers no quorum. A host that would have waited is provisional: it commands, but begins no change, so its tally stays as it was and any returning witness exposes the loss. The ledger does not settle either. A host that an answering witness shows to lack a change waits whatever is given up, and its message no longer names the option. The saved tallies are gone; the hosts that an earlier release listed in them are decided again from their copies.

A change must be stopped before it is proposed, since a proposal makes holders erase earlier versions. Hosts already asked whether a changed record was witnessed. Now they also ask about the table's record, unless the grid process has said that it gives up nobody.

| option | result |
|---|---|
| Save more evidence, also on the hosts | Not built: no evidence brings back a record that a later change has replaced. |
| Honor `--give-up` only on data that is not empty | Not built: a backup looks sound. |
| Always ask before a device's first change | Not built: a round trip more in every cluster. |
| No changes until the quorum has told | Chosen. |

**Model check.** `benchmarks/models/giving_up.m`, under Rumur, has one host's tally only. The earlier rule overwrites an acknowledged change with 3, 4, 5 and 6 hosts. The new one does not with 2 to 6 hosts and three changes (3,016,224 states for 6). With 7 it had not finished after nine minutes.

**Schedules.** Of seeds 0 to 79 of `GivingUpSchedule`, one round each, 3a68a72 ends with a wrong rating or enrollment in 6, and never settles in 2. Now none fails. Of seeds 1000 to 1099, two rounds each, 99 pass, with 3,084 changes acknowledged. Seed 1047 stops at an epoch that is granted twice: two runs without a quorum had only the restored disk in common. No change is begun in such an epoch until a quorum has reserved it. 3a68a72 does the same, and it is an expected failure.

**Cost.** With 2 of 5 hosts given up, or 3 of 7, changes were acknowledged before, and now wait until one returns or is replaced. So do installations, also with 1 of 3.

**Left.** If no answering host knows of a change, a provisional host runs by the older record until one does. Every disk that answers is then as it would be without that change.

**Tests.** `tests/cluster/test_giving_up.py`.
