# A call for newcomers ended a witness's caution too early

**Found by** a tester, by reading. A test then showed the witness's state change; no lost record was seen.

**Cause.** A witness that may have a twin calls its memory unproven until the starting box has its record. It took any CONFIRM as the sign of that, but a box also sends one to look for newcomers, even while it claims.

**Fix.** That CONFIRM is marked, and is no such sign. A witness of an earlier release ignores the mark.

**Test.** `test_a_call_for_newcomers_does_not_show_that_a_start_has_its_record`.
