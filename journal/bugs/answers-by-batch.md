# A controller's answer depended on its batch

**How it showed.** By reading, while the rule was compiled. No run was seen to break a promise for it. But hosts batch devices differently from `simulate`, and an agent is a batch of one.

**Causes.** A batch skips work that none of its rows needs. That is sound only if the work leaves the other rows as they were, and in three places it did not.

| if any row of the batch | every row | now |
|---|---|---|
| was beside own regulators | doubted a ward that it had covered for 30 s, and kept less of a spill for it | only those beside own regulators do |
| was regulated | could take its spill for three times its swing, if its feeder's regulators were members | only regulated ones can |
| had a battery with a delay | worked out its stopping distance in doubles | all do so in singles |

The other skips were read and leave a row alone: lurches, hurrying, jobs, the sun's news, and those within a tile.

**Test.** `control/test_batches.py` steps a fleet that mixes these traits as one batch, and lane by lane, and compares every command and frame. Both of its cases failed before.
