# A standing limit died with its box, or was never followed

The change that this concerns [was undone](../decisions/a-limit-outlives-its-box.md#why-it-was-undone), with its tests. [A second design](../decisions/a-limit-outlives-its-box.md#the-second-design) has replaced it, and is tested in `agent/test_lasting_limits.py` and `orders/test_limits_on_boxes.py`.

**Found by** the known issues. A dead box's roof gave all that it could under an acknowledged limit, and a box with default settings followed no limit but 0.

**Cause.** A limit lived only in a command with a revert timer, which may also lift the home's own export limit.

**Fix.** A limit with no end is [also held in `WMax`](../decisions/a-limit-outlives-its-box.md), and the box's record keeps its share.

**Tests.** `agent/test_lasting_limits.py` and `orders/test_lasting_limits_on_boxes.py`.
