# A machine that only stored an order was counted

**Found** against hosts of 0.2.0: `pause` exited with 0 and "In force on 0 of 12".

**Cause.** Machines keep facts that they do not understand, and said that they had saved them. 0.2.0 does not understand an order that is keyed by a hash.

**Fix.** A machine refuses a kind that it does not know, and lists those that it obeys. The operator takes one that does not obey the order for one that refuses it. 0.3.0 has no such list and obeys the first four kinds; 0.2.0 is known by its shorter answer. So a kind that is added later needs nothing more.

Signing in the old way for old hosts was not built: it would bring back [colliding keys](../decisions/order-keys-collided.md).

**Tests.** The last two of `tests/orders/test_books.py`.
