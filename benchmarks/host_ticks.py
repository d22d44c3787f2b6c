"""What one host's ticks cost among a whole cell, on a single core.

`record` steps all hosts of a cluster in virtual time, and tapes all that reaches host 0. `replay` feeds a tape to that
host alone. It prints the times of its ticks, and a hash of all that it sent, which a change for speed must not alter.
With `--spare`, the times are until the commands could leave, with any overrun of the tick before.

python benchmarks/host_ticks.py record storm:75000 FOLDER --seconds 220 --down 97 159
python benchmarks/host_ticks.py record noon:75000 FOLDER --seconds 120 --changes 100 --limits 30
python benchmarks/host_ticks.py replay FOLDER [--profile FROM_S TO_S LEAST_MS]
"""

import argparse
import cProfile
import hashlib
import pickle
import pstats
import time
from collections import Counter
from contextlib import suppress
from dataclasses import replace
from pathlib import Path

import numpy as np
import pyarrow as pa

from fairvolt.cluster.prepare import prepare
from fairvolt.control.orders.signatures import KEY_BYTES, public_key_of
from fairvolt.control.registry.records import Request
from fairvolt.control.rules import DEFAULT_RULE, find_rule
from fairvolt.grid.simulator import Grid
from fairvolt.host.order_desk import parse_orders
from fairvolt.host.routes import LETTER, Routes, mail_of
from fairvolt.host.scripted_node import ScriptedNode
from fairvolt.host.share import read_share
from fairvolt.host.store import VirtualDisk
from fairvolt.operator.giving import Giving
from fairvolt.precompile import ready_kernels
from fairvolt.scenario.load import load_scenario
from fairvolt.units import TICKS_PER_S
from fairvolt.wire.folder import ClusterFolder
from fairvolt.wire.service import short_collections
from fairvolt.wire.zones import read_zones

KEY = bytes(KEY_BYTES)


class Host:
    """Its methods are the calls that a tape holds."""

    def __init__(self, folder, index):
        self.share, self.seed, self.disk = read_share(folder.share_path(index)), folder.plan()["seed"], VirtualDisk()
        self.ids = dict(zip(self.share.names, self.share.fleet.settings["id"].tolist(), strict=True))
        self.start(0)
        in_reach = self.node.radio.hosts_in_reach()
        self.routes = Routes(index, self.share.fleet, self.share.placement.neighbor_hosts, in_reach)

    def start(self, tick):
        share, rule = self.share, find_rule(DEFAULT_RULE)
        self.disk.crash(tick, {*self.disk.holders}, "kept")
        script = share.radio, share.radio_events, (), self.seed, self.disk, tick, share.switch_reports
        self.node = ScriptedNode(share.fleet, share.placement, rule, *script)
        self.node.core.is_real_host = True
        self.node.open_store(public_key_of(KEY))

    def step(self, tick, measured):
        output = self.node.step(tick, tick / TICKS_PER_S, measured)
        self.node.arrive(tick, output.frames, output.mail)
        return output, self.node.answers()

    def arrive(self, tick, frames, mail):
        self.node.arrive(tick, np.frombuffer(frames, self.node.frame_type), mail)

    def arrive_from_hosts(self, mail):
        self.node.arrive_from_hosts(mail)

    def submit(self, request):
        self.node.submit(request)

    def take_orders(self, message):
        return self.node.take_orders(parse_orders(message), self.ids)


def record(asked):
    scenario = load_scenario(asked.scenario)
    scenario = replace(scenario, events=tuple(event for event in scenario.events if event.kind != "kill"))
    if not (folder := ClusterFolder(asked.folder / "cluster")).path.exists():
        prepare(scenario, folder.path, DEFAULT_RULE, asked.hosts, 1)
    hosts, grid = [Host(folder, index) for index in range(asked.hosts)], Grid(scenario, lambda block: None, 50, 0)
    host_of, rng = np.array([*map(folder.placement().get, scenario.devices.name)]), np.random.default_rng(1)
    zones, givings, calls, counts = read_zones(folder.placed_path), [], [], Counter()

    def call(index, name, *arguments):
        if index == 0:
            calls.append((name, arguments))
        return getattr(hosts[index], name)(*arguments)

    with pa.output_stream(asked.folder / "tape.zst") as tape:
        for tick in range(asked.seconds * TICKS_PER_S):
            now_s, measured, outputs = tick / TICKS_PER_S, grid.step(), {}
            up = range(asked.down[0] <= now_s < asked.down[1], asked.hosts)
            if now_s == asked.down[1]:
                call(0, "start", tick)
            for index in up:
                outputs[index], answers = call(index, "step", tick, measured[host_of[measured["device"]] == index])
                grid.accept(outputs[index].commands, outputs[index].reports)
                counts.update(answer.status for answer in answers)
            for index, output in outputs.items():
                for peer, frames in hosts[index].routes.frames(output.sender_rows, output.frames):
                    peer in up and call(peer, "arrive", tick, frames.tobytes(), [])
                for peer, letters in hosts[index].routes.letters(output.mail):
                    peer in up and call(peer, "arrive", tick, b"", mail_of(letters.view(LETTER)))
                for peer in sorted({each.to_host for each in output.host_mail}.intersection(up)):
                    call(peer, "arrive_from_hosts", [each for each in output.host_mail if each.to_host == peer])
            for number in range(asked.changes // TICKS_PER_S * (5 <= now_s < asked.changes_until)):
                device = int(rng.zipf(1.5) * 7919 if rng.random() < 0.2 else rng.integers(2**31)) % len(host_of)
                request = Request(f"{tick}-{number}", device, "capacity", scale=round(rng.uniform(0.5, 1), 2))
                host_of[device] in up and call(host_of[device], "submit", request)
            if asked.limits and tick and now_s % asked.limits == 0:
                fields = {"order": "limit", "id": f"limit-{tick}", "share": rng.uniform(0.3, 0.9), "for_s": 30}
                givings += [(Giving(fields | {"zone": name}, zone, KEY, now_s), zone) for name, zone in zones.items()]
            for giving, zone in givings[tick % 3 :: 3][:20]:
                giving.take([call(index, "take_orders", giving.message) for index in zone.hosts if index in up])
            givings = [each for each in givings if not each[0].orders or each[0].answer["status"] == "retry"]
            pickle.dump(calls, tape)
            calls.clear()
            if tick % 100 == 99:
                print(f"{now_s:.0f} s: {dict(counts)}, {len(givings)} orders under way", flush=True)


def taped(folder):
    with pa.input_stream(folder / "tape.zst") as tape, suppress(EOFError, OSError):
        while True:
            yield pickle.load(tape)


def replay(asked):
    ready_kernels()
    host, sent, times_ms = Host(ClusterFolder(asked.folder / "cluster"), 0), hashlib.sha256(), {}
    (from_s, to_s, least_ms), stats = asked.profile, pstats.Stats()
    crowding, overrun_ms = np.zeros(asked.cold_mb * 2**17), 0
    with short_collections(is_brief=False):
        for tick, calls in zip(range(asked.seconds * TICKS_PER_S), taped(asked.folder), strict=False):
            profile = cProfile.Profile() if from_s <= tick / TICKS_PER_S < to_s else None
            crowding += 1
            for name, arguments in calls:
                began_s = time.thread_time()
                result = (
                    profile.runcall(getattr(host, name), *arguments) if profile else getattr(host, name)(*arguments)
                )
                if name != "start":
                    times_ms[tick] = times_ms.get(tick, 0) + 1000 * (time.thread_time() - began_s)
                if name == "step":
                    output = result[0]
                    for rows in output.commands, output.frames, output.reports:
                        for field in rows.dtype.names:  # padding is undefined
                            sent.update(rows[field].tobytes())
                    sent.update(repr((output.mail, output.host_mail, output.writes, result[1])).encode())
            if asked.spare and tick in times_ms:
                began_s = time.thread_time()
                host.node.catch_up(lambda until_s=began_s + 0.055 - times_ms[tick] / 1000: time.thread_time() < until_s)
                times_ms[tick] += overrun_ms
                overrun_ms = max(times_ms[tick] + 1000 * (time.thread_time() - began_s) - 1000 / TICKS_PER_S, 0)
            if profile and times_ms.get(tick, -1) >= least_ms:
                stats.add(profile)
    ticks, ms = np.array([*times_ms]), np.array([*times_ms.values()])
    for part in np.unique(ticks // 100):
        print(f"from {part * 10} s: median, mean and most", *(f"{f(ms[ticks // 100 == part]):.1f}" for f in FIGURES))
    print(
        f"{len(host.ids)} rows, mean {ms.mean():.2f} ms; 50, 90, 99, 100%:",
        *np.percentile(ms, [50, 90, 99, 100]).round(1),
    )
    print(f"over 30, 50 and 100 ms: {[int((ms > most).sum()) for most in (30, 50, 100)]} of {len(ms)}")
    print("slowest:", {int(ticks[at]): round(ms[at]) for at in np.argsort(-ms)[:12]}, "hash", sent.hexdigest()[:12])
    if stats.stats:
        stats.strip_dirs().sort_stats("cumtime").print_stats(90).sort_stats("tottime").print_stats(30)


FIGURES = np.median, np.mean, np.max

if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    jobs = parser.add_subparsers(required=True)
    (recording := jobs.add_parser("record")).set_defaults(job=record)
    (replaying := jobs.add_parser("replay")).set_defaults(job=replay)
    recording.add_argument("scenario")
    for job in recording, replaying:
        job.add_argument("folder", type=Path)
        job.add_argument("--seconds", type=int, default=240)
    recording.add_argument("--hosts", type=int, default=10)
    recording.add_argument("--down", type=int, nargs=2, default=(-1, -1), help="host 0 is, from and to these seconds")
    recording.add_argument("--changes", type=int, default=0, help="in a second; a fifth go to a few devices")
    recording.add_argument("--changes-until", type=int, default=10**6)
    recording.add_argument("--limits", type=int, default=0, help="the seconds between limits to every zone")
    replaying.add_argument("--profile", type=float, nargs=3, default=(0, 0, 0))
    replaying.add_argument("--cold-mb", type=int, default=0, help="of other work between ticks, as in real time")
    replaying.add_argument("--spare", action="store_true", help="leave work to spare time, as a real host does")
    arguments = parser.parse_args()
    arguments.job(arguments)
