# Agents on starved cores

`make pilot` and `test_no_old_disk_thawed_box_or_repeated_id_undoes_what_was_acknowledged` had failed under heavy load. Those logs were lost, so both were run again.

**The test** ran eight times, four at once on one core that was already full, and failed seven. Four times a restarted agent was not yet listening after 40 s.
Three times it was still catching up when `set-capacity` gave up after 30 s, and truly said "try again". None of these was a loss or a wrong answer, but only the run that passed came as far as the thaw. Nothing was changed.

**The pilot** fell behind on two cores, and one release then missed the rig's 15 s. On three, a stall of 5 s beside other work restarted two probes, which then missed the rig's 180 s.
It also found [a true fault](../bugs/bug-agent-rounded-value-left.md).

At 633d5eda `make pilot` passed whole on four cores, in 70 minutes. At 5384a56b two cases were started together on three. After 120 s, 4 agents of one were still catching up, and the one that was named waited for a single neighbor. The rig had deleted their logs.
In a second such start the cores were full for about a minute, and all were ready within 90 s. In virtual time, 104 streets of eight boxes were started amid delays of up to 15 s, half of them with freezes, and each had caught up 6 s after those ended.
So starvation is likely, and a rare deadlock at a first start is not ruled out.
Later in that second run, one battery of `cloud-programs` got no reading for about 3 s and lost its lease, and the case failed on fairness. The plant was never over 0.26 s behind. That was not traced.
