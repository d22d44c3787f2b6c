# A raise that was given up came back

**Showed.** A raise got 503 in an island. Ten minutes after the heal, a restart put it in force.

**Cause.** An agent's start takes the newest version that it finds, and the abandoned one was on its disk.

**Fix.** Two seconds after giving up, the agent stores the record in force under a newer version. It acknowledges nothing until a
majority has that. The last version of each epoch is saved for it.

**Test.** In `tests/durable`: `test_agent_answers.py`.

**Not taken.** The first try also overruled while a `release` waited for its radio. Each took the other's budget, and the release
never ended.
