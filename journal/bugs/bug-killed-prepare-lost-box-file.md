# A killed `prepare --agents` lost a box's edits

**Found** by a tester: killed-prepare-loses-left-out-box. A box that was listed again had lost its `meter_var_sign`.

**Cause.** Its file moves between `agents/` and `left-out/`, and old files were removed before new ones were in place. The way back had the same gap.

**Fix.** A box's file that is new to its place goes in first.

**Test.** `tests/agent/test_boxes.py`.
