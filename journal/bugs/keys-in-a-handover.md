# A change of keys stalled a handover

| what happened | cause | mend |
|---|---|---|
| After a rotation, hosts never fetched from a source that had been down | They went on calling with the credential of their start | When refused, they read the saved one |
| With a new host revoked, or dead, most devices took no change | A repeated `handover` waited for that host before it put the new placement in the operator's folder | It does so once any machine has moved |
| `reissue --send` said that a host had not saved its credential, which it had | The host began again at once, and missed the next question | One that has answered is asked for 5 s |
| By reading: a rotation would shut out a host that is being drained, if it was down | It was taken for one that had been switched off | Not before the handover is finished |

The tests with `in_a_handover` in their names are in `tests/cluster/test_separate_machines.py`.
