# Disks replaced in turn, while devices are being changed

**How it showed.** Twelve devices with slow ramps were cut and raised without pause, while their hosts' disks were replaced in turn, each once
all devices were back. 22 of 30 seeds on 2 to 6 hosts lost a record for good. With no change in flight, none had.

**Cause.** Three, all in what a host on an empty disk is sent at once:
- A cut has its copies within a second, and may then ramp for many more. It made no further calls, and only the record in force was sent again. So it was acknowledged with one copy.
- An announcement within 3 s of the last one counted as its repeat, though it could be of a new loss.
- Pages of ids waited for the next check, 1.5 to 4.5 s later. Once they were gone, the repeat of an applied request was refused.

**Fix.** The owner sends the change in flight and its pages with the record. A start's first announcement is marked, and always answered.

**Tests.** `tests/durable/test_rolling_disks.py`, one for each cause. All 30 seeds now pass.

**Rejected.** Taking the lost copy off the change's count. A change whose commit is on its way could then be given up, and another begun on the same base.
