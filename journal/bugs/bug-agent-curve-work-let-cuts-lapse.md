# Work on the curve let a cut lapse

**Found** by the outside check of 0a5b6a60: curve-write-lets-cut-lapse and third-curve-lets-cut-lapse. A battery cut to 2.4 kW gave 5.5 kW at each pause and resume.

**Cause.** The driver's one thread kept the curve before the command, slept through an adoption, and read a span of over 125 registers point by point.

**Fix.** The command comes first. Between any two requests for a setting, the driver makes a whole poll if one is due. Long spans are split. Under a cut, a failure of curve or caps does not cost the lease. A second thread was rejected, since some inverters allow one connection. At first the hold-off then came before the look at the curve, and wiped out an installer's: it now looks first.

**Cost.** A curve takes longer to set.

**Test.** `tests/agent/test_held_cuts.py`.
