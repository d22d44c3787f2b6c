# A refused request made the audit call durability broken

**How it showed.** A test of the hosts corrected a refused request under its id, and `check` said "acknowledged but not held". With twelve clients on slow inverters and no fault, it found 11 such breaches in 202 requests.

**Cause.** Requests were told apart by id alone. And they were paired with the record's states one at a time, so a request that changed nothing was taken for a stored refusal, and then paired with a change that came after its answer.

**Fix.** What is asked is part of a request's identity. The pairing is now the assignment that explains the most changes and answers. A request goes with a step outside its own time only as a last resort.

**What failed.** My first weights let a lost request outbid the true cause of an earlier, equal change, so the audit missed the loss. A test of the fix found that.

**Not taken.** One more condition in the old pairing. By my reading it would still give a cut by `kva` the step of an equal cut by `scale`.

**Tests.** `tests/audit/test_many_requests.py`.
