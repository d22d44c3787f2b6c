# The pilot lost its ports while it waited

**How it showed.** On a busy machine `fairvolt pilot --jobs 1` crashed at its second case: "Could not start listen".

**Cause.** The ports of all cases were chosen at the start, and are held for only a minute. A case takes five.

**Fix.** Each case chooses its own as it begins.

**Test.** `tests/agent/test_study.py`.
