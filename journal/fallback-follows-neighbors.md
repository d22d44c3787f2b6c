# A silent device that follows its neighbors

**How it showed.** In steady weather a silent device moved by 0.41 of ratio, as its neighbors slowly let go and its voltage sank through its curve.

**Cause.** It cannot tell that from a drift of the weather. Any curve follows, and play only delays it.

**Fix.** After 18 s it holds still. The curve acts again for 14 s after a jump or a change of its sun, and while a bus in its care is within 0.002 pu of a limit. Starting only at the limit itself would let a drift put the bus out again and again.
`tests/control/test_silence.py` shows it. On 200 scenarios with a silent zone no promise fared worse, and kvarh rose by 1%.

**Still open.** Droop's own push, and so a battery's reserve, still eases when its bus is relieved (seed 405002 in `test_causes.py`). To hold that too would drain a battery at full power for nobody.
