# A leap counted twice if a host was frozen before it

**Found by** a tester: `limit --in 70s` began after 116 s on every host.

**Cause.** A host stated a leap as beginning at the last tick that it had seen. After a freeze that is long before the leap, so it did not overlap with what the others stated, and both counted.

**Fix.** Such a host also states by which tick the leap was over. Its sighting adds only what surer ones in that span do not explain. Dropping it would have been simpler, but after a partition it may be the only one.

**Test.** `tests/orders/test_skipped_time.py`.
