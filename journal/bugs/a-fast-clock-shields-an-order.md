# A fast clock shields an order from a key that is revoked later

**Who found it.** A tester, by reading `OrderAuthors.may_undo`. It is open.

**How it showed.** On five real hosts, a limit of 90% was signed by a clock that was 120 s ahead. One host was killed, a person lowered the limit to 20%, and her key was revoked. The host returned and kept to 90%, while `orders` showed 20%. A pause and its resume did the same. A repeat with a valid key mended both.

**Cause.** A machine compares the date in the held order's byline with that of the revocation. Two of the operator's machines set those, and nothing checks one against the other.

| option, by reading | why not |
|---|---|
| let a revoked key's lower limit through | The thief could then end its own limit, and so the other |
| ignore a date that is ahead of the machine's own clock | That helps only until the date has passed, and a box with a slow clock would protect nothing |
| undo the check | A revoked key could again end a crew's pause through a stolen machine |

**Test.** `keys/test_revoked_ends.py` has a strict expected failure.
