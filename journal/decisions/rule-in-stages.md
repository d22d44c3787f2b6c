# The default rule in stages

**Problem.** One step of `corridor` was some 30 calls that wrote into each other's state. No two people could change it at once, and a
shared channel, line switches and quicker answers all needed changes to it.

| option | verdict |
|---|---|
| Write a smaller rule | Not tried again. `schedule` was one, did harm beside regulators, and was removed in 6d4269f9. |
| Keep the behavior, and order the code | Chosen, in 3269a84a. |

Each stage now owns its state and hands on a frozen value. One codec owns the frame, and regulators are one stage that returns limits.
[The page on the rule](../../docs/corridor.md) has the order, and `tests/control/test_corridor_stages.py` holds the code to it.

**How we know that nothing changed.** Every command and frame is the same to the bit, by `benchmarks/fingerprint.py`. One embedded
scenario reached too little of the rule to show that, so ce41e4f9 first gave it a net of 16 small campaign seeds. Its `--constants` measures
how much a net notices; no figure of that was kept.

**What did not fit.** Each claim must see those before it, so `claim` and `agree` both change the lane's copy of the plan, the `Draft`.
And two values, `Prior` and `Effort`, carry the last tick back to earlier stages.

**Cost.** The commit adds 3,206 lines and removes 1,646, tests and docs included.
