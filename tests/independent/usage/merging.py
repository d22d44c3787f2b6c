"""Two grid processes with a record each, as on two machines. The records are merged as the manual says."""

import shutil

from ..aimed.drills import add_a_region
from ..cluster import ByHand, fairvolt
from ..drills import NOON, SUN, Drill, outage
from ..perform import perform


class TwoMachines(ByHand):
    def record_of(self, grid):
        return self.record if grid == "grid" else self.work / "other-record"

    def finish(self, verdicts, timeout_s):
        super().finish(verdicts, timeout_s)
        self.processes["grid1"].wait(timeout_s)
        code = fairvolt("check", self.record, check=False).returncode
        verdicts.expect("operation", "half a record proves nothing", code == 2, f"`check` gave {code}")
        for folder in "devices.parquet", "signals":
            shutil.copytree(self.record_of("grid1") / folder, self.record / folder, dirs_exist_ok=True)
        with (self.record / "joins.jsonl").open("ab") as joins:
            joins.writelines(path.read_bytes() for path in self.record_of("grid1").glob("joins.jsonl"))
        done = fairvolt("check", self.record, check=False)
        verdicts.expect("operation", "records merge by copying", done.returncode == 0, done.stdout + done.stderr)


def try_merging(work, seed):
    drill = Drill("", 4, NOON | {"duration_s": 90}, [SUN], outage(20, 1, 1), 45, TwoMachines, edit=add_a_region)
    return perform(drill, work, seed, ("--grids", 2))
