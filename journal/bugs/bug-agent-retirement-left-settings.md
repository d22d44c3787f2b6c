# A retirement left timers and caps, and went on writing

**Found** by the outside check of 0a5b6a60: retirement-leaves-timers, retired-with-caps-left-on and retired-curve-switched-on-again. An installer's limit ended after 3 s, a retired roof stayed at half power, and a curve that had been switched off came on again.

**Cause.** Only a release put the controls back, the answer waited for caps only while the agent drove, and nothing recorded that a curve was back.

**Fix.** A retirement puts the controls back and notes that. A curve that is back loses its marks, and is then left alone. An enrollment notes everything anew as found. The answer waits for any cap that may be an agent's. It does not wait for the timers of a dead or locked inverter, which could then never be retired, but says that they remain.

**Cost.** A new field in the note, and a few flash writes at each retirement and enrollment.

**Test.** `tests/agent/test_as_found.py`.
