"""What a stream of limits to every zone leaves on real hosts: their disks, their memory and their time to start.

The limits follow each other as fast as they are acknowledged, so 288 of them stand for a day. It needs Linux.
"""

import subprocess
import time
from contextlib import ExitStack
from dataclasses import replace
from pathlib import Path

from arguments import arguments
from order_drill import FAIRVOLT

from fairvolt.cluster.prepare import prepare
from fairvolt.operator.client import Client
from fairvolt.operator.giving import Giving
from fairvolt.operator.ordering import give_all_by_hand
from fairvolt.scenario.load import load_scenario
from fairvolt.wire.zones import read_zones

HOSTS, LOOKS = 3, 4


def main():
    args = arguments(__doc__, out=..., limits=1152, scenario="small")
    out, scenario = Path(args.out), replace(load_scenario(args.scenario), duration_s=float("inf"))
    folder = prepare(scenario, out / "cluster", "corridor", hosts=HOSTS)
    client, key = Client(folder), folder.operator_key()
    zones = {name: zone for name, zone in read_zones(folder.path).items() if zone.ids}
    device = next(name for name, host in folder.placement().items() if host == 0)
    with ExitStack() as held:

        def start(*words):
            process = held.enter_context(subprocess.Popen([*FAIRVOLT, *map(str, words)], stdout=subprocess.DEVNULL))
            held.callback(process.terminate)
            return process

        def time_to_start():
            began_s, host = time.monotonic(), start("host", folder.path, "--index", 0)
            while "why" not in client.status(device):
                time.sleep(0.05)
            return host, time.monotonic() - began_s

        start("grid", folder.path, "--out", out / "record")
        watched, _ = (start("host", folder.path, "--index", index) for index in range(1, HOSTS))
        restarted, _ = time_to_start()
        for number in range(1, args.limits + 1):
            fields = {"order": "limit", "id": f"n{number}", "share": (number % 7 + 3) / 10, "for_s": 300}
            givings = [Giving(fields | {"zone": name}, zone, key) for name, zone in zones.items()]
            assert {answer["status"] for answer in give_all_by_hand(client, givings, 60)} == {"acknowledged"}
            if number % (args.limits // LOOKS) == 0:
                restarted.kill()
                restarted.wait()
                restarted, start_s = time_to_start()
                disk = sum(path.stat().st_size for path in folder.data_path("host", 1).rglob("*") if path.is_file())
                memory_kb = int(Path(f"/proc/{watched.pid}/status").read_text().partition("RssAnon:")[2].split()[0])
                print(
                    f"after {number:,} limits to {len(zones)} zones: a host has {disk / 1e3:,.0f} kB on disk and"
                    f" {memory_kb / 1e3:.1f} MB of memory, and starts in {start_s:.1f} s",
                    flush=True,
                )


if __name__ == "__main__":
    main()
