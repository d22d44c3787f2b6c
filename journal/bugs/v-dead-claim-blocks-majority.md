# A dead claim blocked a majority

A replacement got an epoch from one of three witnesses, and died. With another witness down, the first box had one grant and one refusal, which neither
confirmed nor fenced it, and it waited for ever.

Claiming anew is always safe, as it learns all that was stored. So once a majority has answered either way, and the rest have been silent for 5 s, it claims.
If a refusal names a record, the later start did win, and it is fenced instead.

Test: `test_a_claim_that_came_to_nothing_does_not_block_a_majority`.
