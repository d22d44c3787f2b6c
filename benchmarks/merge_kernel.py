"""The schedule's merge in NumPy against a compiled kernel, on the frames of a real cloud. Needs `cc`.

python benchmarks/merge_kernel.py [SCENARIO]
"""

import ctypes
import subprocess
import tempfile
import time
from pathlib import Path

import numpy as np
from arguments import arguments

from fairvolt.commissioning.placement import place
from fairvolt.control.controllers import Controllers
from fairvolt.control.rules.schedule.bounds import Bounds
from fairvolt.scenario.load import load_scenario
from fairvolt.simulation.region_run import RegionRun, VirtualCluster

KERNEL = """
void merge(long count, const long *lane, const unsigned char *theirs, const unsigned char *before,
           unsigned char *ours, char *changed, char *behind) {
    for (long i = 0; i < count; i++, theirs += 64) {
        unsigned char *mine = ours + 64 * lane[i];
        const unsigned char *was = before + 64 * lane[i];
        char newer = 0, older = 0;
        for (int k = 0; k < 64; k++) {
            newer |= theirs[k] > was[k];
            older |= theirs[k] < was[k];
            mine[k] = theirs[k] > mine[k] ? theirs[k] : mine[k];
        }
        changed[lane[i]] |= newer;
        behind[i] = older;
    }
}
"""


def compiled():
    with tempfile.TemporaryDirectory() as folder:
        library = Path(folder) / "merge.so"
        subprocess.run(["cc", "-O3", "-shared", "-fPIC", "-xc", "-", "-o", library], input=KERNEL.encode(), check=True)
        return ctypes.CDLL(library).merge


def main():
    scenario, kernel = load_scenario(arguments(__doc__, scenario="cloud").scenario), compiled()
    spent_s = dict.fromkeys(("NumPy merge", "compiled merge", "whole controller step"), 0.0)
    numpy_merge, step = Bounds.merge, Controllers.step
    checking_s = 0.0

    def both_merges(bounds, lane, levels):
        nonlocal checking_s
        entered = time.process_time()
        ours, changed, behind = bounds.levels.copy(), bounds.changed.copy(), np.zeros(len(lane), bool)
        arrays = (lane.astype(np.int64), levels, bounds.levels, ours, changed, behind)
        pointers = [ctypes.c_void_p(array.ctypes.data) for array in arrays]
        first = time.process_time()
        kernel(ctypes.c_long(len(lane)), *pointers)
        second = time.process_time()
        expected = numpy_merge(bounds, lane, levels)
        numpy_s = time.process_time() - second
        assert np.array_equal(ours, bounds.levels) and np.array_equal(changed, bounds.changed)
        assert np.array_equal(np.flatnonzero(behind), expected)
        spent_s["compiled merge"] += second - first
        spent_s["NumPy merge"] += numpy_s
        checking_s += time.process_time() - entered - numpy_s
        return expected

    def timed_step(*arguments):
        started = time.process_time()
        outcome = step(*arguments)
        spent_s["whole controller step"] += time.process_time() - started
        return outcome

    Bounds.merge, Controllers.step = both_merges, timed_step
    RegionRun(scenario, VirtualCluster(scenario, "schedule", place(scenario, 3), 3), lambda block: None).run()
    spent_s["whole controller step"] -= checking_s
    for name, seconds in spent_s.items():
        print(f"{name:22} {seconds / scenario.ticks * 1000:.3f} ms a tick")


if __name__ == "__main__":
    main()
