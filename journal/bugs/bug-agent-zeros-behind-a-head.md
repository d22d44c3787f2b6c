# Zeros behind a sound head were believed

**Found** by a tester's reading, and then on the bench: one such frame made a battery look empty.

**Cause.** Only the model's id and length were checked.

**Fix.** New zeros must come twice. If they cover a scale factor that had another value, the read fails until the next scan. Zeros that outlast a scan cannot be told from true ones.

**Cost.** One more request when a span first turns to zeros.

**Test.** `tests/agent/test_stated_settings.py`.
