"""The cases `installations` and `rerating` of `fairvolt bench`, at any size, and with any release's interpreter.

KIND is install or capacity. With AUDIT 0 the run is stopped after the burst.

python benchmarks/change_bursts.py install noon 4000 40
python benchmarks/change_bursts.py capacity noon:150000 30000 60 0
"""

import runpy
import sys
import tempfile
from pathlib import Path

from arguments import arguments

measure = runpy.run_path(str(Path(__file__).parents[1] / "src/fairvolt/launch/bench/bursts.py"))["measure"]


def main(folder):
    asked = arguments(__doc__, kind="install", scenario="noon", count=4000, seconds=40, audit=1)
    found = measure(folder, asked.kind, asked.scenario, asked.count, asked.seconds, "corridor", bool(asked.audit))
    summary = found.pop("summary", None)
    print(found)
    if summary:
        print({name: promise["state"] for name, promise in summary["promises"].items()}, summary["real_time"])
    return int(bool(found["wrong"]))


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch:
        sys.exit(main(Path(scratch)))
