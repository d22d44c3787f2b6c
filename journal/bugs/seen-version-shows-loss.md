# An agent that had lost every copy said nothing

**Showed.** It started from its settings, and took an `engage` past a cut that it had lost.

**Cause.** Nothing on a disk can show that. The operator's `seen_version` can, and was not compared.

**Fix.** A new request that has seen a later version than the record's gets 503 and the reason, unless it is a `release` or has
`reseed`.

**Test.** In `tests/durable`: `test_agent_answers.py`.

**Not taken.** It is no refusal, since a box that has been replaced and does not know it yet would give a wrong one.
