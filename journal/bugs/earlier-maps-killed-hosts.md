# A map of the last release killed every host

**Found by** a tester of upgrades, before the change was released.

**How it showed.** On a folder that 0a5b6a60 had prepared from an imported feeder, the first switching ended all hosts, and again at each start.

**Cause.** Such a map holds whole rows of settings. A share's own were filled in by field name, but not these, and two fields had been added.

**Fix.** Both go through `filled_by_name`.

**Test.** `switching/test_earlier_maps.py`.
