# A release in an island never got its turn

**Showed.** While a cut was repeated from two places, the agent drove on for a minute after a `release`.

**Cause.** The release was obeyed only at the head of the queue, behind a change that could not finish.

**Fix.** A new release is obeyed from any place in the queue. It and a retirement also pass requests that wait for the output.

**Test.** In `tests/durable`: `test_agent_answers.py`.
