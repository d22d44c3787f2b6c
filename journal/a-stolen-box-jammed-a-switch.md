# What a stolen box said of a switch could never be corrected

**Found by** a review, from S2 of the inventory of the outside check of 0a5b6a60. A fact with the last of all versions can be outranked by nobody.

**Fix.** Machines admit a switch's version only up to a bound that is far above any honest one, and that each revocation raises. After `revoke`, `fairvolt switch` therefore wins, and `revoke` says to use it. **Cost:** none.

**Left open.** The false state still stands until it is told again. Two ways were weighed, and neither was built.
To void all earlier states at a revocation would lose the true ones, which were acknowledged. To void only the thief's needs a signature and a badge on each, about 170 bytes on a fact of about 20, and each controller would have to keep the state that it displaced.

**Tests.** `test_whatever_a_stolen_box_said_of_a_switch_can_be_outranked_once_it_is_revoked`, and an expected failure beside it.
