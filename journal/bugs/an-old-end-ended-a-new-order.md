# An old end ended a new order with its id

**Found by** outside testing: `gateways/old-end-kills-repeated-limit`, and a lead on sweeps.

**How it showed.** A host came back with the end of a forgotten limit, and the new limit with that id was gone everywhere.

**Cause.** Both had one key, and an end outranks any version. Other orders had the same fault once a sweep had freed their id: a later sweep that kept the id kept the old end too. And a host that pulled the new order before the sweep passed over it.

**Fix.** A limit has its date in its key. A sweep keeps no end from before its time. A pull looks again at the items that were outranked.

**Test.** `orders/test_limit_facts.py` and `orders/test_reused_ids.py`.
