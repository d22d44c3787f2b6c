# A load's jump was called a collapse

**The bug.** A run ended with "its voltage collapses" while every node was above 1.0 pu. A three-phase load of model 4 sat at `Vmaxpu`. Through the
mutual impedances, each phase that crossed the jump pushed another back. The slow iteration circled, 0.004 pu wide, for all of its 1,000 steps.

The trial: 99 random feeders with one to six such loads, and the source swept from 0.94 to 1.14 pu and back in 2,800 steps.

| option | feeders that "collapse" |
|---|---|
| as it was | 7 |
| again with a quarter, then a sixteenth, of each step | 7. The guess of overshoot was wrong: the circle is there at any step size |
| Newton's method from each point of the circle | 7. No point of it has all phases on one side |
| **notice the circle; Newton's method from its middle, and from 0.003 pu above and below** | 0, and 0 of 50 further feeders |

All nine circles ended in an exact solution. If none is found, the middle is taken, with each phase partway over its jump.
