# A battery could hold back unseen after its job had moved

A command at its limit counts as there while the output follows it. Beside a job, a millionth of a kW or a late reading made it fall short, so the audit allowed the job's whole recent move, on both sides.
But a move widens the limit on one side only. When a job stops giving 4 kW, the limit for absorbing shrinks, and a command 4 kW short of even that passed.

The command is now held against the smallest limit that any recent job left on its side, within rounding.
A test with such a command found it. The four regions of `storm:150000` for which the allowance was made still have no breach.
