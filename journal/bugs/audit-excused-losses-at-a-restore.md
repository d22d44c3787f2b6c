# At a restore, the audit excused the loss of changes that the backup had

**Found by** a review, and listed as a known issue with no test.

**How it showed.** `check` said that durability was kept, though a change from before the backup was gone. That took a change that nobody logged, one whose only answer came after the backup, or one that was made again under its id after an earlier restore.

**Cause.** Only the first logged acknowledgment of each request was held against the state after a break.

**Fix.** Every acknowledgment is, so the third case is a breach. The first two are now unproven, and the verdict names the change.
They are not breaches, since a change that was committed just before the backup may not have reached the hosts' disks, and only an answer shows that it had.

**Tests.** The last three of `audit/test_many_requests.py`.
