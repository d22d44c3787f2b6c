# A stalled host taken for a killed one

**The wrong answer.** In an overloaded `run noon:750000` with a tenth of the hosts killed, the audit called durability broken. That record was not kept.

**Bringing it back.** Two overloaded runs on one core had not shown it, because their grid processes kept time. So `noon:22800` ran on 6 hosts, two of them killed at 30.7 s for 10 s,
while SIGSTOP held the two grid processes seconds behind the clock and stalled the hosts for about a second at a time. The first try gave "epoch reused" 3,883 times,
each for a command in epoch 2 from a controller that had been killed in epoch 1. The product was right and the audit wrong. The lost record cannot prove that it had the same cause, but it had the same conditions.

**The cause.** The launcher kills and restarts by the wall clock, and the audit looked for the dead controllers between the event's ticks. Behind a grid process that lags, those ticks reach past the restart.
A restarted host that stalled for half a second there looked dead, so its new epoch was taken for the old one. Doctored records showed two more faults of the same rule:

| case | the audit said | the truth |
|---|---|---|
| The restarted host stalls, behind a lag | reused | a new epoch |
| The host stalls just before a kill that comes late, and commands once more | reused | not killed yet |
| The lag is longer than the kill, and the epoch is truly reused | kept | reused |

**The cure.** The record has each tick's lag, so the audit now looks for the dead at the ticks that ran during the kill on the wall clock. It asks for the higher epoch only from the kill's end, before which no host is restarted.
A reused epoch lasts, so asking later hides none, unless the record ends first. The same record now audits as kept, with its 7,600 restarts, and `test_a_kill_keeps_the_time_of_the_wall_clock` has each case with and without a new epoch.

Leaving the rule undecided in any run that lags would have been simpler, but overload is where a restart is most likely to go wrong.

**What is left.** The record does not say when the launcher really struck. One that is later than the whole of `down_s`, at a host that has just stalled, could still be misjudged.
