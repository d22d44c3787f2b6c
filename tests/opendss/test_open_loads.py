"""OpenDSS injects whatever its memory holds for a load that was opened before its first solution."""

import os
import subprocess
import sys

import pytest

REGULATED = """
new load.end bus1=end kv=12.47 kw=1500 pf=.95
new load.out bus1=out kv=12.47 kw=1000 pf=.95
new transformer.r buses=[end out] kvs=[12.47 12.47] kvas=[5000 5000] xhl=0.1
new regcontrol.r transformer=r winding=2 vreg=120 band=2 ptratio=60
"""
TAPS = """
import pathlib, sys
from fairvolt.opendss.feeder import Feeder
feeder = Feeder(pathlib.Path(sys.argv[1]))
feeder.activate("transformer.r")
print(feeder.numbers("taps")[1])
"""
ON_TWO_PHASES = "edit load.end phases=2 bus1=end.1.3 kw=1000 pf=.95 model=2"


def locked_tap(master, change, solutions, fresh_memory):
    """`fresh_memory` is a byte by which glibc fills what it hands out."""
    path = master(REGULATED, f"{change}\n{solutions}\nset controlmode=off")
    filled = os.environ | {"MALLOC_PERTURB_": str(fresh_memory)}
    return float(subprocess.check_output([sys.executable, "-c", TAPS, path], env=filled))


@pytest.mark.parametrize(
    ("opened", "rewired", "solutions"),
    [
        ("open load.end 1", "disable load.end", "solve"),
        ("open load.end 1", "disable load.end", "solve\nsolve\nsolve loadmult=1.5"),
        ("open load.end 1", "disable load.end", "_initsnap\n_solvenocontrol\n_samplecontrols\n_docontrolactions"),
        ("open load.end 1 2", ON_TWO_PHASES, "solve"),
    ],
)
def test_taps_come_to_rest_beside_an_open_load_as_if_it_were_wired_so(master, opened, rewired, solutions):
    expected = locked_tap(master, rewired, solutions, fresh_memory=0)
    assert 1 < expected < 1.1
    assert locked_tap(master, opened, solutions, fresh_memory=190) == expected
