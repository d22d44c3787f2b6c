# A held answer outlasted a freeze

**How it showed.** Agent schedule 2000836: a replaced box thawed after 8 s and acknowledged a cut as in force. Its command had lapsed.

**Cause.** An acknowledgment that waited for the roll call was let go as soon as the box was no longer current, as after any freeze.

**Fix.** A box that is not current acknowledges nothing. The client is told to try again.

**Test.** That seed, in `tests/durable/test_agents.py`.
