# A cap that the inverter clamped stayed for good

**Found** by a tester: clamped-cap-stays-for-good. A roof whose `WMax` goes no lower than 600 W was cut to 0, and its link dropped just after that write. It gave 600 of 5400 W after a raise, and after its release.

**Cause.** A value that the inverter makes up is taken back only if no request fails. Otherwise it passes for the installer's.

**Tried, and undone.** After a failed write of an agent's cap, whatever the next read showed counted as the agent's. That mended the case, though not a death of the box.
A second tester then had an installer set 2000 W during such an outage, and the release raised it to 6000 W.

To believe only small values would narrow that, but an installer can set the very value of a clamp, and the registers are then the same.

**Fix.** The registers are the same, but the inverter can be asked. If the record shows a write that was never seen kept, and the cap lies between what was asked and what was found, the agent raises it by 2% and writes the asked value again.
A cap that comes back to what it showed was made by the inverter, and is noted as the agent's. Any other is put back and noted as the installer's. The raise comes first since an inverter may ignore a write that is out of its range, which would look like a clamp.
The record drops the value from before a write once that write has shown. So a cap that an installer sets later gets no trial.

| option | why not |
|---|---|
| Write no cap below the one that the probe tried | The probe tries a tenth below the output, so caps would hold no real cut. |
| Probe the lowest cap | It would drop each roof to nothing at `engage`, and says nothing of rounding. |
| Warn at the release | The roof would still give 500 of 5400 W. |

**A later find.** The outside case clamped-cap-outlasts-release failed in 1 of 4 runs. The link's return gives the box a new lease, so it may write nothing until its witnesses have answered. That fell between the trial's two writes, and the next trial took the 510 W that were left for the installer's. A cap that is 2% above what the inverter makes now counts as the agent's too.

**Cost.** One more change of the record for each cut, and up to three writes to flash for each trial.

**Left.** An installer who sets the very value of the clamp during such an outage loses it at the release. So does one whose cap is on trial when the box dies.

**Test.** `tests/agent/test_clamped_caps.py`.
