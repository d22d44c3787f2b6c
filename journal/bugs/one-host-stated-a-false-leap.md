# One host's false leap delayed timed orders on all

**Found by** outside testing, as part of K50, and by a tester: after one host was suspended for 30 s, a limit began 30 s late on every host.

**Cause.** Each host believed every other's leaps.

**Fix.** A host believes others only about the gaps between the ticks that it has seen itself. The tester's limit of 50 s now begins after 51 s. To ask for two witnesses would have cut orders short where only one host holds the order and sees the leap. The suspended host still believes itself, and so does one that starts later.

**Test.** `tests/keys/test_false_statements.py`.
