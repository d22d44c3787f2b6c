# What a stolen box said of a switch could never be corrected

**Found by** a review, from S2 of the inventory of the outside check of 0a5b6a60. A fact with the last of all versions can be outranked by nobody.

**Fix.** Machines admit a switch's version only up to a bound that is far above any honest one, and that each revocation raises. After `revoke`, `fairvolt switch` therefore wins. **Cost:** none.

The false state itself [now ends too](a-false-switch-state-outlasted-its-box.md).

**Test.** `test_whatever_a_stolen_box_said_of_a_switch_can_be_outranked_once_it_is_revoked`.
