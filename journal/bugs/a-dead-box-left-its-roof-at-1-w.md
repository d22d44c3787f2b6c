# A dead box left its roof at 1 W

**Found by** a tester, who read how [`WMax` takes over](a-roof-leapt-as-it-was-let-go.md) from a timed limit of 0.

**How it showed.** A box that died or lost its witnesses in those seconds left its roof dark until it was back.

**Cause.** `WMax` fell to its least value, although a command is safe up to what the roof last gave by itself.

**Fix.** The command now rises to that output first. Only if the roof follows does `WMax` fall, to one step above it (`PowerCap._takeover`). A limit of 0 that ends before the output has come down is treated the same.

**Left.** Such a box still leaves a stair in `WMax`: what the roof gave before the limit and one step, or more. After a limit that began at night, that is one step. Nothing but a stored value can lead the output past a safe command, and only a running box can take that back. The fall of `WMax` now has the usual dip of one request.

**Measured** on real boxes, once without a fault and once with a kill, at a ramp that allows 1,000 W in 2 s.

| sun before and after, W | least `WMax` | its writes | most W in 2 s |
|---|---|---|---|
| 2,000 and 5,400 | 2,500, where the killed box left it | 8 | 994 |
| 0 and 5,400 | 500 | 12 | 984 |
| 5,400 and 5,400 | 5,900 | 2 | 995 |
| 5,400 and 2,000 | not written | 0 | 993 |

**Tests.** `tests/agent/test_end_of_zero.py`. Its seeded histories showed that a first version let the command go too early if `WMax` was low already, in 18 of 1,500.
