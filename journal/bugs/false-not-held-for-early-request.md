# False not held for early request

**Seen.** Two equal cuts were swapped, and one was "acknowledged but not held".

**Cause.** Requests were matched to commits in the order of their clients' clocks.

**Fix.** They are matched in the order of the versions that their answers cite.

**Test.** `test_equal_requests_are_matched_by_their_versions_whatever_their_clocks_say`.
