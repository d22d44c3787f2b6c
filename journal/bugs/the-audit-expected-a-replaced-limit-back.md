# The audit expected a replaced limit to come back

**Found by** a tester, with generated scenarios.

**How it showed.** A limit was resumed 9 s after it had replaced another. The audit reported "limit not kept", since PV systems went past the replaced one.

**Cause.** It let a limit replace others only 30 s after its start. One that was resumed sooner was gone by then.

**Fix.** A limit that is resumed after its start has begun, however lately.

**Test.** `orders/test_resumed_limits.py`.
