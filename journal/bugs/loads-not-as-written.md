# Loads that drew other than their script says

**How it showed.** Scripts with each option and kind of neutral, against OpenDSS on the same file: `Set LoadModel=Admittance` was ignored in silence, `Set Year` with only a note (0.05 pu off),
a star with a point of its own, as in `bus1=a.1.2.3.4`, was left out as not energized (0.07 pu off), and `Open` on a load or an inverter was ignored in silence (0.09 pu off).

**Cause.** Loads were read one by one, with no regard to the solution's options or to their switches. A node counted as energized only if wires led to it, and only its load leads to a star's point.

**Fix.** `opendss/plain_loads.py` rewrites such loads before the feeder is solved. A star's point that is earthed through a reactor is energized.
Whatever else would be left out although it carries current in OpenDSS is refused.

**Test.** `tests/opendss/test_as_written.py`.

**Wrong guess.** A reactor in place of `Rneut` was 0.025 pu off: OpenDSS itself lets a neutral with an `Rneut` above 0 float. A floating star at constant power differs from its delta, by 0.0003 pu in the test.

**Found in review.** Growth was lost on a load that is open on its first phase (0.04 pu off). An `Rneut` of 0 does earth its node in OpenDSS (0.04 pu off, or refused).
An open generator goes on there, so leaving it out was 0.02 pu off. A phase that delta loads feed back behind a blown fuse was refused or left out, unless the line was opened at its first terminal.
A dead island with an `Isource` was refused. A node that no wire touches, as under a three-phase load on two phases, is still left out: it is a slip in the file, and would be a customer at 0.5 pu.
