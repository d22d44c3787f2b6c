# The pilot's cases stalled each other

**Symptom.** With eight cases, four at a time on ten cores, the two longest fell about 3 s behind the clock, and so proved nothing.

**Cause.** Their stalls came at the two moments when a shorter case had ended and the next one started its 32 agents.

**Fix.** Cases run in rounds, and those of a round start together.
