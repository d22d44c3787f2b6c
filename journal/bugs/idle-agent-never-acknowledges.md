# An agent with no command in force answered 503 for ever

**Showed.** On real processes, an engaged agent stood back for an installer's limit. A cut and a retirement were stored, and never acknowledged.
The same held for a dead inverter once a `release` had been tried.

**Cause.** The answer did without a reading only if the inverter could not be read, and never during a hand-back.

**Fix.** It needs none whenever the agent cannot drive and no agent's command is in force. A new start knows that once it has caught up
and reads only another client's control: an earlier start has then lost its lease, and is fenced before it writes again.

**Tests.** `tests/durable/test_agent_answers.py`, and `test_a_start_that_finds_only_another_clients_limit_knows_that_no_agent_commands`.

**No fix is possible** for an engaged agent that has not reached its inverter since its start. It sees just what a replacement with a bad cable sees,
while the old box drives on in an island. `test_a_start_that_cannot_reach_its_inverter_acknowledges_no_cut_that_an_earlier_box_drives_past`
shows that. The change is stored, and the 503 now says why.
