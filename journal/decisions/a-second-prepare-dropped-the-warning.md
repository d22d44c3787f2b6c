# A rolling restart onto tighter limits broke the ramp

Found by a tester. After a lower ramp limit and two runs of `prepare`, the second said to restart one at a time, and doing so broke the ramp.

**Cause.** A host commanded by its own edition's limits, whatever the grid process ran. Only a warning of `prepare` stood in the way, and that compared with an edition which no machine ran yet.

| option | verdict |
|---|---|
| Warn until every machine runs the new limits | Built first, and removed: whoever restarts in turn anyway still breaks safety |
| Take no datagram from another edition, as with placements | Rejected: each rolling restart would stop all control |
| Have the inverter clip | Rejected: a bad command must show |
| **Withhold those devices' measurements** | Chosen |

The plan lists each device under the last edition that changed its limits, and processes name their edition in their greetings. Whichever of the two is later passes on no measurement of a device that has changed since the other's.
The edition is taken from the offer of a ticket, which cannot be replayed. A process of 0.2.0 names none, and counts as the first edition.

**Cost.** Such a device has only its standby curve, and takes no change, until both processes have restarted.

Test: `tests/cluster/test_separate_machines.py::test_a_device_with_other_limits_gets_no_command_across_editions`.
