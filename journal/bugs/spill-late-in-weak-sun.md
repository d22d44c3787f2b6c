# An agent's spill begins late in weak sun

**How it showed.** A test of the clients stepped the source beside two roofs in 30% sun. The agents wrote a limit of 2% within 2 s, but the output stayed for 10 s more, and a bus was out of band for 13 s. In 90% sun it was back in 5 s.

**Cause.** OpenDER moves its limit at a fixed rate, all the way in 15 s. While a roof does not curtail, its limit stands at 100%, and must first come down to the output.

**Open,** with an expected failure in `tests/agent/test_weak_sun.py`. Nothing was built. A limit that rides just above the output would shorten the way, but it would hold back every rise of the sun, hide that sun from the agent's guess,
and give a GEN24 an edge at each poll. Doing so only near the reserve would not help a sudden step, which was this case.
