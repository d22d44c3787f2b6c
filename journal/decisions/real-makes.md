# Driving inverters that people own

## Problem
At b27fd7b the agent had met only servers written from the SunSpec models. Against mocks built on fourteen register dumps of five makes, none
could be shown to be driven safely, and several did harm: a frame of zeros read as 0 V, a hybrid's roof read as its battery, a limit that read
back right left a roof at 1 kW of 4. Each habit became a quirk of the pilot's servers, written from its description. No hardware was met.

## Options
Weighed by argument unless a figure is given; those in bold were built.

| for | option | |
|---|---|---|
| habits | A profile for each maker's name | Firmware differs within a make, and an unknown make gets nothing. |
| | The most careful habit for all | An off and on around every limit passes a cut for a moment, wears an SMA's flash, and restarts OpenDER's ramp. |
| | **The probe learns them** | It costs an edge-triggered inverter about 10 s more. The one exception is Fronius's 10% floor, since trying that out is the harm. |
| timers that reads restart | Disable the command when it is due | A thawed box would then write past its fence, and a dead one cannot. |
| | **Silence whenever a command must lapse** | It needs no write, so a watching box can do it too. The box is blind for 3.5 s. |
| the only client | One silent lapse of the 3 s timer | By calculation it catches a poller that comes every 10 s in one try of four. |
| | **One lapse of a 35 s timer, on a neutral command** | Any message in that time delays it. It costs 36 s without a reading, and two more writes of a timer. |
| a bad frame | The median of three polls | The controller has that, in ticks; a reading that is held for a second passes it. In polls it would delay every true step by 1 s. |
| | **Read again at once** | A true step loses one request. |
| 208 V on a nominal 240 | The nearest standard voltage | 277 V is nearer than 240 V from 1.074 pu, which the pilot's own noon passes. |
| | The inverter's stated nominal | One that is rated for both states 240. So it may only veto. |
| | **Believe nothing until it has once been within 0.92 to 1.09 pu** | A box that first starts in a deeper sag is blind until that ends. An engaged one remembers. |

A limit that is stuck low looks like less sun. What tells them apart is that the output stays within 0.5% of that very limit, long after it was
raised. The sun can do that too, rarely, so the agent only reports it and enables the control anew. Only a battery that gives more than it is
asked is let go, since that can pass its floor.

## What went wrong
- My first test of a stuck limit was never reported. The output was still falling when the limit rose, so the window was not flat. Only its
  second half counts now.
- The first rehearsal of five boxes on the 8500 found a fault that the street never had, since its servers told `WAval` and no real one does. As
  the ratio eased, the output lagged the raised limit by over 3%, was taken for the sun, and the next limit was a share of that: one roof fell from
  3.2 to 2.5 kW while it was being freed. An output that is rising, or near any recent limit, now counts as held.
- That rehearsal also missed fairness, by 0.041 of ratio against 0.04. The guess at the sun is the last free output, and the inverter's own
  volt-watt curve had already taken some of it. The highest recent output would overshoot under a cloud, and then delay a needed curtailment, so I
  left it.
- The independent check saw a quick battery's written kW move 1.30 kW in a second, on a ramp of 1. The value lags the set-point on purpose, and
  the bound of a new cut snapped it in. It now ramps in, and the cut's acknowledgment waits for that.
- The rig reported a command that outlived its write by 36 s. It was the probe's own long timer.

## A twin's last command
A new box looked at a Fronius, saw its running twin's command, fell silent, and looked again just after the twin had been fenced. That look
restarted the timer: the independent check measured 3.6 s on a timer of 2.

| option | |
|---|---|
| A longer silence | A twin that is cut off may die at any time, so any look may come just after. |
| Disable whatever has our timer | An installer's limit has it too, and the hourly lapse would no longer find a poller. |
| Every start disables another's command | A stale twin would end its successor's. |
| **A start that has caught up and has not yet commanded disables a command that has vars** | It then takes a lease, so it asks its witnesses again, and rests until the twin has seen the lapse and asked too. It lets its own command lapse when first idle, since it has seen none do so. |

A box that may not write no longer looks, since it could not end what its look prolongs. Before, one that could not catch up did so every few
seconds. The price is that it logs no readings meanwhile.

**No design meets the bare revert time here.** A successor cannot know when its twin last wrote, so its first message may come just before the
timer fires, and restarts it. Even if that message is a blind disable, it ends one control of two. The strictest bound is the revert time plus the
successor's requests up to its last disable; ours are the discovery, one read, and a write for each control. If the successor dies among them, the
timer runs once more. So a battery's last command still allows for twice the revert time.

An installer's limit that is in force together with an agent's vars at a start is disabled with them. It needs a second client, which the probe refuses.

## Left open
A poller that comes after the probe is found only at the hourly lapse. One public driver waits a second between the off and the on of a GEN24's
limit; ours does not, and the probe will refuse an inverter that needs it.
