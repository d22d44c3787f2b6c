# An island was called dead

**The bug.** Nodes that no wire joins to a `Vsource` were noted as "Not energized", though a Storage with `ControlMode=GFM` held them at 0.996 pu in OpenDSS.

**The fix.** Nodes that have a voltage in OpenDSS's solution get a note of their own, and a warning names the grid-forming inverters.
The island is still left out. As a source, the inverter would have no rating and no charge, so a day on it would be a wrong answer too.
