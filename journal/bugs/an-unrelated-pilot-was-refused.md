# An unrelated pilot was refused

**Found by** the suite: `tests/agent/test_boxes.py` failed when its tests ran together.

**Cause.** They shared one folder of notes, and prepare the same boxes. Users were refused too, if two pilots had only their names and their inverters' factory address in common.

**Fix.** Each test has its own notes. An address that several homes of a table share is not looked up in them.
A device with the same name and the same address of its own still needs `--new`: a moved pilot looks the same, and would lose its cuts.

**Test.** `test_two_pilots_may_have_the_same_names_and_the_same_address_for_every_inverter`.
