# A slow or briefly silent host changed a verdict

**Found by** a review of the design, and by outside testing in `list-of-installed-ignores-timeout`.

**How it showed.** Orders waited 1.5 s for a host that may take 4 s, in every round. A host that had missed one round was not asked again while a quorum answered, even if one of those could not save. A list of 2,000 installed devices took 56 s with `--timeout 2`.

**Cause.** Each call had its own wait. Names were looked up past the client, which knows who is silent.

**Fix.** Rounds stay brief while they get on. Once they stall, the whole cell is asked and waited for, up to the caller's deadline. A host that has answered slowly keeps the long wait. Look-ups go through the client.

**Test.** `tests/orders/test_whole_answers.py`.
