# Two wrong reports of a controller

**Showed.** Under `ratio`, a zone's total was 10% short after two retirements. A device that was never enrolled became `retired`
after a refused request (`small_wrong_answers`).

**Cause.** A controller that is no member still holds a share, and its report was blanked. `absent` was read from version 0.

**Fix.** The share is always reported, and the record says whether the device is absent.

**Test.** In `tests/durable`: `test_answers.py`.
