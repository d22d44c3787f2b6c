# The audit saw breaches after a cell had been dark

[The storm on separate machines](../decisions/where-the-time-goes.md#the-storm-with-most-areas-dark) had safety broken in three cells and durability in one. The devices' rows showed neither.

**`charge`, 130,488 device-ticks.** A battery on a dead bus carries its home from its owner's reserve, and the audit lowers its floor for as long as it sees that. The loss of power left a hole in the record, in which such batteries went on falling by up to 0.0003.
The audit kept the floor from before the hole. In a region with line switches it now takes the first charge after a hole as the floor, but never less than the battery's own minimum. A record with a hole stays unproven in any case.
The rows of two of those batteries were read, and the test has their case. The whole record was not kept, so it was not audited again.

**`acknowledged but not held`, three requests.** One cell ran seconds behind the clock of the scenario's operator, so a change seemed to come before its request was sent. The audit paired it with a later request for the same factor instead, whose own step was too small to show.
A step whose version an answer cites now counts as being in that request's time. The device's real rows and requests gave the same three breaches before, and give none now. Two requests still cannot share one step.
