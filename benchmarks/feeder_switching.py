"""Switches the IEEE 123 over its tie Sw7, with real meters: transfers, returns, an outage and a back-feed."""

import argparse
import tempfile
from concurrent.futures import ProcessPoolExecutor
from dataclasses import replace
from functools import partial
from itertools import product
from pathlib import Path

from fairvolt.opendss.importer import FleetOrder, import_feeder
from fairvolt.opendss.replay import replay
from fairvolt.scenario.earshot import with_channel
from fairvolt.scenario.events import with_events
from fairvolt.scenario.members import with_regulators
from fairvolt.scenario.model import InverterSettings
from fairvolt.scenario.tie_links import with_tie_links
from fairvolt.simulation.simulate import simulate

INVERTERS = InverterSettings(lag_s=2.2, poll_s=1.0, dead_s=0.5, step_pu=0.1 / 240, reenter_s=15, reenter_ramp_s=30)
WEATHERS = {"noon": {"solar": 1.0, "load": 0.25}, "evening": {"solar": 0.0, "load": 1.0}}
PLANS = {
    **{
        switch: [(40, "close", "sw7"), (40, "open", switch), (140, "open", "sw7"), (140, "close", switch)]
        for switch in ("sw2", "sw3", "sw4", "sw5")
    },
    "outage": [(40, "open", "sw4"), (70, "close", "sw4")],
    "back-feed": [(40, "open", "sw5"), (70, "close", "sw7")],
}


def run(options, case):
    plan, weather, regulators, channel, seed = case
    order = FleetOrder(solar=300, batteries=100, seed=seed)
    scenario = import_feeder(options.master, order, ties=["sw7=300", "sw8=94"]).scenario
    scenario = replace(scenario, duration_s=240, inverters=INVERTERS, **WEATHERS[weather])
    events = [{"at_s": at_s, "kind": kind, "switch": switch} for at_s, kind, switch in PLANS[plan]]
    scenario = with_events(scenario, [event | {"reported_after_s": options.reported_after} for event in events])
    scenario = with_regulators(with_channel(with_tie_links(scenario), channel), regulators)
    with tempfile.TemporaryDirectory() as scratch:
        folder = options.out / "-".join(map(str, case)) if options.out else Path(scratch)
        summary = simulate(scenario, folder, options.control, jobs=1)
        errors = replay(folder, every_ticks=50)
    broken = [f"{name}: {rule}" for name, promise in summary["promises"].items() for rule in promise["counts"]]
    figures = ("recovery_s", "out_of_band_bus_s", "time_to_fair_s", "v_min_pu", "v_max_pu", "tap_operations", "kvarh")
    error_pu = max(errors[where]["pu"] for where in ("device_error", "customer_error"))
    return [*case, *(summary[name] and round(summary[name], 3) for name in figures), f"{error_pu:.0e}", *broken]


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("master", type=Path, help="IEEE123Master.dss")
    parser.add_argument("--plans", nargs="+", choices=PLANS, default=[*PLANS])
    parser.add_argument("--weathers", nargs="+", choices=WEATHERS, default=[*WEATHERS])
    parser.add_argument("--regulators", nargs="+", default=["own", "member"])
    parser.add_argument("--channels", nargs="+", default=["none", "fsk150"])
    parser.add_argument("--seeds", nargs="+", type=int, default=[1])
    parser.add_argument("--control", default="corridor")
    parser.add_argument("--reported-after", type=float, default=0, metavar="S", help="inf for silent switches")
    parser.add_argument("--out", type=Path, help="keep the records here")
    parser.add_argument("--jobs", type=int, default=3)
    args = parser.parse_args()
    print("plan weather regulators channel seed spell_s bus_s fair_in_s lowest highest taps kvarh opendss_pu broken")
    with ProcessPoolExecutor(args.jobs) as pool:
        cases = product(args.plans, args.weathers, args.regulators, args.channels, args.seeds)
        for row in pool.map(partial(run, args), cases):
            print(*row, flush=True)
