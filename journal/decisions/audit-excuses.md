# Excuses that passed failing runs

**Problem.** At b27fd7b a rule that did nothing exited 0 with a source drifting to 1.065 pu at night, and with twenty homes high beside one hopeless pump
(2,384 bus-seconds, where a local curve had 112). A rule that acted 3 s in every 12 kept the voltage promise. An overloaded machine blamed the rule at 114,000
controllers, and passed it at 45,600 with 98.6% of commands late. 605d00f changes the verdicts, and `docs/audit.md` has the result.

## A hopeless bus
The promise has two demands: the worst bus within 0.005 pu of the best dispatch, and any bus back that can return at under 0.005 pu to another. They can contradict.
Take one battery on a trunk, and two buses 0.004 pu out on either side. One must return, which leaves the other 0.004 from the best. If a third bus is then just out,
it must return too, and the worst is more than 0.005 from the best. No state satisfies both.

| option | fault |
|---|---|
| both, to the letter | blames every design in such a case |
| a return may not take the worst past 0.005 from the best | an idle rule that happens to lie 0.004 from the best is excused again, with all its homes out |
| compare only with dispatches that put no bus out | a rule may give up one branch entirely to hold the other |
| **the worst may be 0.01 from the best, but only to keep another bus in** (chosen) | up to 0.005 pu more lenient than the letter, and only there |

These were reasoned, not built; `tests/audit/test_hopeless_bus.py` holds each line of the chosen one. The best dispatch may also not push a healthy bus over 0.01 pu out, which promise 6 forbids.

"Some bus could return" is one linear program for each bus. The audit asks for all together, then for four alone, every 5 s. At first it asked only for single buses, and so
demanded one home's return when twenty could have come.

A conflict was right "if the buses come back", which a blinking rule does every few seconds. They must now stay. That broke campaign seed 31, whose buses had gone out again at 85, 99, 115 and 133 s.

A group that held the homes well inside the band used to be told to go to its limit for the pump, which would have put the homes out. That is now a conflict too.

## Held upstream
The test now takes the group from neutral to its limit, vars included. A bus at 1.051 pu that headroom moves by 0.003 is held by the letter, yet another rule brings it back at no
cost, so it is not held here. If only reserve would do, it stays held: the promise forbids spending reserve on so little.

I considered testing with the whole zone, so that an island beside a weak source is never held. But the island would then have to spill all its sun for nothing, which is harm. The verdict says "cut off" instead.

The limit moves a large feeder far, so its regulators take longer to rest. With the IEEE 8500's noon under `none`, the audit went from 3.2 to 5.3 ms a tick; under `corridor`, from 3.1 to 3.3. Sixty
campaign seeds took 178 and 185 s in all. These are single runs on a busy machine.

## Short spells
Each bus keeps the times of its last 100 ticks out of band. It is overdue if the oldest lies within a minute, and 30 s after its zone's last shock. A ring of 600 ticks for every bus would
need clearing at each shock and each quiet second; this needs none. Ticks under a right verdict count too, as the promise says. Of 50 campaign seeds, one that passed before broke by the sum.

## Real time
Late commands were counted among a group's members. On one core, no controller of 114,000 ever had a command accepted, so there were no members and nothing was late. Such a host does
show: its reports come every few seconds, so it keeps reappearing with no command in time. A grid that runs slow shows nowhere in the physics, so the record now has each tick's lag.

The limit is 10% of a region's commands in any 10 s. A share of the whole run would miss a stall at the shock. Killing every host gives 4%, and runs with 19% and 23% late had broken fairness (`real-time.md`).

## The attack
`benchmarks/audit_excuses.py` draws small feeders in steady weather, and audits common ratios and dispatches chosen to please the worst bus. Some 450 fixed dispatches are their rivals.
Cases with a wrong excuse, on seeds from 1000:

| family | b27fd7b | now |
|---|---|---|
| high, low and hopeless laterals | 55 of 200 | 0 |
| a source or a regulator near the band's edge | 9 of 200 | 0 |
| two zones or islands, where the verdict must name who could help | 23 of 100 | 0 |

Its first version caught b27fd7b in only 1 of 40 of the first family. It read the buses from the verdict, which listed one side of a conflict only. Both sides are now listed, and the attack does not rely on that.

It raised two alarms that I judged its own fault, and it now leaves such cases out. A rival pushed a held bus further out until the regulator happened to step. And a bus that a real rule had left out for
a moment at the last tick was taken as excused. It does not attack changing weather or faults; `audit-attack.md` does.

## Loads that jump
J1 in measured sun under `ieee1547` was called unsound from 377 s, with a gap of 0.007 pu. One case there has several solutions, and the audit's what-ifs had led its solver to another than the simulator's.
Starting from the recorded voltages was the plan. But they cover only the devices, and would let a doctored record steer its own check. The record holds the simulator's inputs exactly, so
a solver that sees only those, in order, finds the same solution. The same record is sound at 225589c, at the same tolerance. It costs one more network, on such feeders only.
