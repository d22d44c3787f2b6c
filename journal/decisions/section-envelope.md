# Telling a regulator its section's extremes

**Problem.** A member regulator needs the highest and lowest voltage of its customers, who are up to 65 radio hops away on the
IEEE 8500. The prototype was simply told the true figures 5 s late. On the real radio a maximum is easy to raise and hard to lower,
every step makes older readings wrong, and one bad sensor must not move a tap that serves a thousand homes. It also has to work beside
rules that have no radio at all.

**A member is a device row.** Placement, epochs, fencing, faults, `status` and the record then serve it with no new code. It sits in
a zone of its own and relays no rule's frames, so the inverters' commissioning is the same in both modes. The position travels in
the datagrams' former padding, and the sections' frames share the radio with the rule's by padding both to one size.

| way to carry the extremes | why not, or how it went |
|---|---|
| Up a commissioned tree, each radio keeping its children's latest | Not built. A fall travels by the slowest path, and one crash cuts a branch off |
| Rounds, swept toward the regulator on a timetable | Not built. It needs 0.5 s a hop to be safe against 0.2 s for a flood, and a late round is silently lost |
| A maximum that only decays with age | Not built. A quick decay prefers near readings to far ones; a slow one is blind for 15 s after each step |
| **A slowly decaying maximum, with generations** | The device that set an entry starts a new generation when its value has fallen. Order and repeats still do not matter |

With no rule sending, the layer costs 1 to 2% of the naive message rate in steady weather and 5.4% over the 8500's cloud. A first version with
a resolution of 0.002 to 0.008 pu, and the echo fault below, idled at 6 to 7% beside `schedule`.

## What went wrong
- **An entry's own echo.** Rounded up by the frame, it beat the original, and its device no longer knew that it was its own. Nobody took
  such entries back, and estimates dropped out every 60 s. I saw it only in a plot.
- **Generations raced.** A device near the regulator led for a moment, took its entry back, and voided the far end's true peak on its way in.
  One head regulator learned of the noon step 13 s late. An entry now stands for a crossing of its section. With 0.3 of that, the noon
  step left 1,531 customer-seconds out of band, against 1,236.
- **Steps were counted twice.** I allowed 0.4 s for a reading's lag, to be careful. But a step is what triggers most readings, so nearly all fell in
  that window. The lag is now the two ticks that it really is.
- **A tap ran away.** The independent check killed two hosts in turn every 3 s on J1. The device that had set the noon peak restarted and never took it
  back, and the regulator restarted and forgot the steps that it had made for it. It ran to -16 and left customers at 0.944 pu. A regulator
  now voids an entry that it cannot correct, or that should have been taken back by now. On the test feeder that is 4 steps at most, against 18.
- **The cure for that blinded a regulator.** On the 8500's evening a step of the load ate a tap, so the far end's entry was never taken back, and the regulator voided it.
  The news of the next sag was 5 s along its 8 s way, and was voided too: the regulator believed in 0.03 pu of room for 13 s while customers were out of band. A radio now offers
  again, in the new generation, any entry near a limit that is younger than a crossing. The merge itself is unchanged.
- **Guardians across a regulator.** A device answered for unmetered customers beyond a regulator, with a margin worked out at the opening taps. On
  an evening on J1 a customer sat at 1.057 pu unseen. Guardians now stop at regulators.

**Taps upstream need no messages.** I expected to flood every regulator's position. But a regulator's source-side voltage already holds every step
above it, and much of the weather, with no delay. It adds the change there to each older entry. A biased sensor at the regulator then moved 2
or 3 taps, so a change for the worse counts only up to 0.01 pu until devices bear it out.

**A bad sensor** is capped at its source: a reading counts up to its neighbors' plus 1.5 times what the model ever puts between them. So it can neither
call for a step nor block one. Sending the two highest readings would do the same at twice the frames.

**Silence.** A regulator first gave up its lease only when it heard nothing at all. In the campaign one with its whole phase silenced went on hearing the other
two, and held its tap blind for a minute. It now also needs a frame from its own section every 6 s, and asks for one.
