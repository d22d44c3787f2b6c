# A standby supply's regulator was locked

**Found by** the outside check of 0a5b6a60, `studies/forward-regulator-locked`.

**How it showed.** After the transfer a customer stayed at 0.941 pu, where OpenDSS taps up to 0.977.

**Cause.** Any regulator that a switching turned round was locked. This one is energized from behind in the files, so the transfer turned it forward.

**Fix.** It is locked only if it is then fed from the winding that it senses.

**Tests.** `opendss/test_switched_studies.py`: `test_a_standby_supplys_regulator_regulates_once_it_feeds`.
