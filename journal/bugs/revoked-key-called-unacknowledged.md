# An order by a revoked key was called unacknowledged

**Cause.** A request that may have taken effect must not be called refused, so the client turned a 401 into "try again" once any call had ended otherwise. A host that is down counted as such a call, though an order's first round only asks.
A gateway's client lasts for months, so its revoked key gave `DOWNSTREAM_FAIL` for ever. Rounds through one box skipped the rule, so there an order that had already left was called refused.

**Mend.** The order itself says whether it has been drafted, on both paths. Until then a 401 refuses it, and after that it leaves doubt. A scenario's order waits for the new token, as it did before.
