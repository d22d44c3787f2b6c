# A capacitor's control read a current that did not flow

**Found by** the outside check of 0a5b6a60, `studies/capcontrol-reads-open-switch`.

**How it showed.** A bank that watches a recloser closed after that had opened: 1.050 pu, where OpenDSS has 1.013. `replay` agreed, since it copies positions.

**Cause.** The control's current is a voltage times its branch's admittance, which was kept as imported. A review found the same for a control that watches a regulator whose tap moves, and that one on a disabled tie never acted.

**Fix.** `grid/unbalanced/probes.py` follows moved switches and taps. It finds the branch by its nodes, so earlier imports are mended too, except for a disabled tie.

**Tests.** `opendss/test_switched_studies.py`: the two `test_a_capacitor_reads_...`, against OpenDSS in time mode with its controls on.
