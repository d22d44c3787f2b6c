"""Real agents along a road, on a lossy shared channel that takes several hops, with an office that reaches one."""

import asyncio
import contextlib
import io
import json
import shutil
import threading
from concurrent.futures import Future
from dataclasses import replace

import numpy as np
from rigs.boxes.inverter_bench import Quirks, bench, street
from rigs.processes.real_cluster import started

from fairvolt.cli import main
from fairvolt.cluster.earlier_agents import EarlierAgents
from fairvolt.cluster.prepare_agents import agent_path, prepare_agents, site
from fairvolt.launch.pilot.shared_air import SharedAir
from fairvolt.scenario.earshot import with_channel
from fairvolt.wire.addresses import Addresses, loopback_addresses
from fairvolt.wire.folder import ClusterFolder

SPACING_M = 700  # each radio hears two on either side


def road(boxes, loss):
    world, rows = street(boxes), np.arange(boxes)
    x_m = world.buses.x_m * 0
    x_m[bus := np.flatnonzero(world.buses.kv == world.buses.kv.min())[rows % (world.buses.kv < 1).sum()]] = (
        rows * SPACING_M
    )
    if len({*bus}) < boxes:
        raise ValueError("too few homes")
    links = np.array([(a, b) for a in rows for b in rows if 0 < b - a <= 2], world.links.dtype)
    devices, buses = (
        replace(world.devices, bus=bus.astype(world.devices.bus.dtype)),
        replace(world.buses, x_m=x_m, y_m=x_m * 0),
    )
    return replace(world, buses=buses, devices=devices, links=links, radio=replace(world.radio, loss=loss))


@contextlib.contextmanager
def shared_air(world, boxes):
    async def carry():
        with contextlib.closing(SharedAir(world, boxes, overhears=True)) as air:
            ready.set_result(air)
            await asyncio.to_thread(is_over.wait)

    ready, is_over = Future(), threading.Event()
    thread = threading.Thread(target=asyncio.run, args=[carry()])
    thread.start()
    try:
        yield ready.result(120)
    finally:
        is_over.set()
        thread.join()


class BoxMesh(contextlib.ExitStack):
    def __init__(self, path, boxes=6, loss=0.2, channel="fsk150", reachable=(0,), prepared=None, quirks=None):
        """The office's folder has the other boxes at addresses where nothing listens. No box is running yet."""
        super().__init__()
        self.world, self.path, self.processes = with_channel(road(boxes, loss), channel), path, {}
        self.names, free = self.world.devices.name.tolist(), loopback_addresses(3 * boxes, 0).hosts
        self.addresses, inverters, nowhere = (free[at::3] for at in range(3))
        self.air = (
            self.enter_context(shared_air(self.world, dict(enumerate(self.addresses)))) if channel != "none" else None
        )
        self.bench = self.enter_context(bench(self.world, range(boxes), [quirks or Quirks()] * boxes, inverters))
        self._sites = {row: site(self.world, row, self.addresses[row], inverters[row]) for row in range(boxes)}
        self._seen = [self.addresses[row] if row in reachable else nowhere[row] for row in range(boxes)]
        self.office = path / "office"
        self.prepare(self.world, range(prepared or boxes))
        self.theirs = ClusterFolder(path / "boxes")
        (self.office / "through.txt").write_text("".join(f"{self.names[row]}\n" for row in reachable))
        self._start = self.enter_context(started())

    def prepare(self, world, rows):
        """In the office. Only a new box gets its file."""
        earlier, groups = (
            EarlierAgents(self.office) if self.office.exists() else None,
            self.air.groups if self.air else {},
        )
        world = replace(world, devices=replace(world.devices, takes_part=np.isin(range(len(self.names)), rows)))
        sites = {row: self._sites[row] for row in rows}
        prepare_agents(world, self.office, "corridor", sites, earlier=earlier, groups=groups)
        kept = shutil.ignore_patterns("through.txt", *(path.name for path in self.path.glob("boxes/agents/*")))
        shutil.copytree(self.office, self.path / "boxes", ignore=kept, dirs_exist_ok=True)
        (self.office / "addresses.txt").write_text(Addresses([self._seen[row] for row in rows], []).text())

    def switch_on(self, *rows, **how):
        for row in rows:
            self.processes[row] = self._start(self.log(row), "agent", agent_path(self.theirs.path, row), **how)

    def switch_off(self, *rows):
        for process in map(self.processes.pop, rows):
            process.kill()
            process.wait()

    def log(self, row):
        return self.path / f"{row}.log"

    def says(self, *words, folder=None):
        """The exit code and the output. For one thread at a time."""
        with contextlib.redirect_stdout(io.StringIO()) as out, contextlib.redirect_stderr(out):
            return main([*map(str, words), "--cluster", str(folder or self.office)]), out.getvalue()

    def answers(self, *words, folder=None):
        code, text = self.says(*words, "--json", folder=folder)
        return code, [json.loads(line) for line in text.splitlines() if line.startswith("{")]

    def truth(self):
        """Each box's own word, by name, as the office could not have it. A box that says nothing is there too."""
        said = {each["device"]: each for each in self.answers("status", "--all", folder=self.theirs.path)[1]}
        return {name: {} for name in self.theirs.placement()} | said
