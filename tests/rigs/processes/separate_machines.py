"""The fleet of `changing_fleet`, with a folder and a --data for each machine, as docs/cluster.md deals them out."""

import resource
import shutil

from rigs.processes.changing_fleet import Hosts
from rigs.processes.real_cluster import logged, until

_FOR_ALL = "cluster.json", "addresses.txt", "authority.pem", "next/cluster.json", "next/moves.npz"
_FOR_GRIDS = "scenario", "placement.json", "next/placement.json", "token"


class Machines(Hosts):
    def home(self, name):
        return self.path / "machines" / name

    def copy_folder(self, name):
        """Over the last copy, as rsync does."""
        own = _FOR_GRIDS if "grid" in name else ("operator-key.pub", f"shares/{name}.npz", f"next/shares/{name}.npz")
        for path in (*_FOR_ALL, f"credentials/{name}", *own):
            if (source := self.cluster / path).exists():
                (target := self.home(name) / "cluster" / path).parent.mkdir(parents=True, exist_ok=True)
                shutil.copytree(source, target, dirs_exist_ok=True) if source.is_dir() else shutil.copy(source, target)

    def run(self, name, copies=True):
        if copies:
            self.copy_folder(name)
        (role, index), home = name.split("-"), self.home(name)
        record = ("--out", home / "record", "--wait-s", 600) * (role == "grid")
        self.start(name, [*self.program, role, home / "cluster", "--index", index, "--data", home / "data", *record])

    def run_until_ready(self, name, copies=True):
        readies = len(logged(self.log(name), "ready"))
        self.run(name, copies)
        until(lambda: len(logged(self.log(name), "ready")) > readies or name not in self.names)
        assert name in self.names, self.log(name).read_text()[-500:]

    def fill_disk(self, name, is_full=True):
        unlimited = resource.RLIM_INFINITY
        resource.prlimit(self._running[name].pid, resource.RLIMIT_FSIZE, (0 if is_full else unlimited, unlimited))

    def signal(self, name, number):
        self._running[name].send_signal(number)

    def is_refused(self, name):
        """On the operator's folder, which then stays there."""
        self.stop(name)
        self.run(name)
        until(lambda: name not in self.names)
        return self.exits[-1] == (name, 2) and "knows nothing of" in self.log(name).read_text()

    @property
    def records(self):
        record = self.home("grid-0") / "record"
        return [*sorted(record.glob("earlier-records/*")), record]
