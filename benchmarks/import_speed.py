"""The time of `fairvolt import` on a large generated feeder, beside OpenDSS's own time to compile and solve it.

python benchmarks/import_speed.py [LINES] [SEED]
"""

import subprocess
import sys
import tempfile
import time
from pathlib import Path

import numpy as np
from arguments import arguments

OPENDSS = "import sys, opendssdirect as d; d.Text.Command(f'redirect {sys.argv[1]}'); d.Text.Command('solve')"


def write_feeder(path, lines, seed):
    """Feeders of 250 three-phase spans. Each span has a single-phase tap, a transformer and three homes."""
    rng = np.random.default_rng(seed)
    out = [
        "new circuit.large basekv=12.47 pu=1.03 bus1=head mvasc3=9e4 mvasc1=9e4",
        "new linecode.trunk nphases=3 r1=0.2 x1=0.4 r0=0.5 x0=1.2 units=km",
        "new linecode.tap nphases=1 r1=1 x1=0.9 units=km",
        "new linecode.drop nphases=2 rmatrix=[1.3|0.4 1.3] xmatrix=[0.5|0.4 0.5] units=km",
    ]
    for i in range(lines // 5):
        parent, phase = f"m{i - rng.integers(1, min(i % 250, 4) + 1)}" if i % 250 else "head", i % 3 + 1
        out += [
            f"new line.m{i} bus1={parent} bus2=m{i} linecode=trunk length={rng.uniform(0.03, 0.1):.3f} units=km",
            f"new line.p{i} bus1=m{i}.{phase} bus2=p{i}.{phase} linecode=tap "
            f"length={rng.uniform(0.02, 0.2):.3f} units=km",
            f"new transformer.t{i} phases=1 windings=3 buses=[p{i}.{phase} s{i}.1.0 s{i}.0.2] kvs=[7.2 .12 .12] "
            "kvas=[25 25 25] %rs=[.6 1.2 1.2] xhl=2 xht=2 xlt=1.4",
        ]
        for k in range(3):
            out += [
                f"new line.h{i}_{k} bus1=s{i}.1.2 bus2=h{i}_{k}.1.2 linecode=drop "
                f"length={rng.uniform(0.01, 0.04):.3f} units=km",
                f"new load.h{i}_{k} phases=2 bus1=h{i}_{k}.1.2 kv=.208 kw={rng.uniform(1, 5):.2f} pf=.95",
            ]
    path.write_text("\n".join([*out, "set voltagebases=[12.47 .208]", "calcv", ""]))


def seconds(*command):
    began = time.monotonic()
    subprocess.run([sys.executable, *map(str, command)], check=True, stdout=subprocess.DEVNULL)
    return time.monotonic() - began


if __name__ == "__main__":
    lines, seed = vars(arguments(__doc__, lines=100_000, seed=1)).values()
    with tempfile.TemporaryDirectory() as folder:
        master = Path(folder) / "master.dss"
        write_feeder(master, lines, seed)
        own_s = seconds("-c", OPENDSS, master)
        ours_s = seconds("-m", "fairvolt", "import", master, "--out", Path(folder) / "out", "--solar", lines // 10)
    print(f"{lines:,} lines: OpenDSS {own_s:.1f} s, import {ours_s:.1f} s, {ours_s / own_s:.2f} times")
