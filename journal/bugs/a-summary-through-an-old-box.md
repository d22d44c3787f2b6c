# The summary crashed on an entry box of 0.4.0

**Found** by a tester, who upgraded the office and then four boxes of fdd8c023, one at a time. It was never released.

**How it showed.** `status --summary` ended in a `KeyError` while the entry box was old. After that it called the zone unseen, and hinted at a thief, until the last box was upgraded. The manual said to wait for exit code 0 after each box.

**Cause.** A zone is now `ok` only if each box has vouched for that, and boxes of 0.4.0 cannot.

**Fix.** The summary says that the zone is unseen, and names an old box among the reasons. The manual has the operator check each upgraded box by its own status.
To take an old box's word unchecked would let any relay pass for an old box.

**Test.** `tests/office/test_through_a_box.py`, with an entry box of 0.4.
