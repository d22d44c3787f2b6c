# Epochs and versions without an inverter that keeps them

## Problem
The simulated inverter grants epochs, refuses a twin, commits versions and ends a command after 2 s. No real inverter does the first three,
and its revert timer may be missing or dead. The pure step was to stay as it is.

The lease stands. The commit point chosen here lost acknowledged changes, and [witnesses](agent-witnesses.md) replaced it.

## Options
Weighed by argument; those in bold were built.

| for | option | |
|---|---|---|
| fencing | Keep the epoch in a spare register | No model has one, and vendors' registers are often flash. |
| | A vote of the neighbors | An island could never restart, and the loser could still write. |
| | **The revert timer as a lease** | The inverter is the one thing that all twins can see. Nobody writes before seeing the controls lapse, and the read-back shows another writer. It also leaves an installer's export limit alone. |
| commit | The newest version that any neighbor holds | Every start would wait for the radio. |
| | **The agent's own disk, checked against the neighbors at each start** | A start waits 3 s at most. Only a new disk must hear from all neighbors but one, and only before it acts. |

A small software terminal stands between the step and the driver, and does the granting, committing and expiring. So the step, the
registry and the rule are the same code as on a host.

The lease has a price. After a restart the agent waits for its own last command to lapse, as it cannot tell that from a twin's. Each killed or
frozen agent was out of its group for about 5 s in all, where the faults themselves lasted 3.5 s on average. Holders cannot tell a proposal
from a commit, so an agent may adopt a change that was never acknowledged, which [a host never does](durable-commit-point.md). The
alternative was to lose an acknowledged change with an old disk.

## What went wrong
| seen in | fault | fix |
|---|---|---|
| `cloud-faults`, fairness | A dropped connection sometimes left a request unanswered. Its 2.5 s timeout cost the lease. | Two short tries before a long one. My first version set the timeout on an object that pymodbus copies, and 8 of 18 runs of the test still failed; then 0 of 18. |
| `noon-faults`, safety | The first command after a freeze was a full ramp step from a reading that was a second old, while the inverter's own curve moved on. | The first command is the output itself, from a reading of that tick. I first only polled faster for a second, and a start that waited 3 s for its neighbors missed that second. |
| a test with a twin | Neighbors turn the earlier start away only while they hear the later one, and an idle agent hardly talks. Both ran on. | A start talks for 8 s. An agent whose inverter stays taken falls silent. |
| the rig | A scale factor changed between the read and the write, so a register was ten times too large. | Modbus has no compare-and-write, so this cannot be ruled out. The read-back mends it at once, and a write is never repeated with the old factor. The rig counts these writes apart, and fails if one lasts a poll. |

The sign of the vars is learned against the inverter's own meter. The voltage is the only independent witness, and one inverter's step is
about 0.004 pu on the pilot's street, calculated, against 0.009 from 31 neighbors that probe at random. So the voltage can only veto.
Even that was wrong beside other probes: a reversed inverter moves against the crowd, and was refused in one run of about ten. Its log also showed
that 32 probes at once took the street from 0.990 to 0.943 pu, which no record covered. So `engage` now takes one at a time, and only then does the
voltage count. The rig engages a quarter at a time.
