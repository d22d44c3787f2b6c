# A zone's history kept an order from being given

**Found** by measuring the target of 3,000 spent and 288 waiting orders in each zone. A pause of 71 such zones failed after 34 s, and `orders` had not ended after 50 s. Outside testing had seen an order through a box wait 23 s for 100 old ones.

**Cause.** Every machine told all of a zone's orders in every round.

**Fix.** A giver says what it is about, and machines leave out the rest. [The decision](../decisions/orders-at-the-limits.md) has the options. The wait through a mesh was not timed again.

**Test.** `tests/orders/test_focus.py` compares it with a giver that is told all, on seeded histories, and counts its cost.
