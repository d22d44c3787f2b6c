# A roof with model 713 got no caps

**Found** by the outside check of 0a5b6a60: roof-with-model-713-gets-no-caps. Its cut ended with its box.

**Cause.** Any `SoC` was taken for a battery, though SunSpec prescribes 0 for none.

**Fix.** A lone `SoC` of 0 in model 713 counts only beside a rating of storage.

**Cost.** An empty battery that states no such rating passes for none.

**Test.** `tests/agent/test_held_cuts.py`.
