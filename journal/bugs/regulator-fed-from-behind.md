# A regulator fed from behind

**The bug.** `validate` named 1.087 pu on a feeder that OpenDSS holds within 0.989 to 1.036. The power flow was right. The ideal regulators, which `validate` and
commissioning use, assumed that a tap moves the side that it senses. Fed from that side it hardly does, and the inverse of that tiny gain blew up.

**The fix.** A regulator is fed from behind if a tap barely moves what it senses, and moves other buses the opposite way. A reversible one then holds its other side at its
reverse setting, and any other holds nothing. The direction of the power is no test: roofs reverse that too, while the source stays where it is.

Comparing with OpenDSS showed a second fault, of 0.002 pu: it ignores `revR` and `revX` unless `R` or `X` is set. So does the import now.
