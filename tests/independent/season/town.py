"""Three feeders with all that the field adds. The far part of the first can be fed from the second."""

from typing import NamedTuple

import numpy as np
import pandas as pd

from ..drills import NOON
from ..scenarios import FIELD, write_scenario
from ..world import read_table

ZONES = HOME, NEIGHBOR, THIRD = "F01", "F02", "F03"
SPURS = ["spur0", "spur1", "spur2"]  # no device lies beyond them, so no voltage belies what controllers are told
WEATHERS = {"solar": 1.0, "load": 0.25, "source": 1.03}, {"solar": 0.2, "load": 1.2, "source": 0.99}
WEATHER_S = 35
TIE_M, APART_M = 300, 100_000


class Town(NamedTuple):
    devices: pd.DataFrame  # by name
    buses: pd.DataFrame  # by name; those that are `movable` lie beyond the switch
    transfers_s: tuple  # there, which only the operator reports, and back, which the switches do


def write_town(folder, like, transfers_s, duration_s, seed):
    there_s, back_s = transfers_s
    events = [
        {"at_s": 4 + WEATHER_S * turn, "kind": kind, "to": to}
        for turn in range(20)
        for kind, to in WEATHERS[turn % 2].items()
    ]
    for at_s, closing, opening, after_s in (there_s, "tie", "cut", 1e5), (back_s, "cut", "tie", 0):
        moves = {"close": closing, "open": opening}.items()
        events += [{"at_s": at_s, "kind": kind, "switch": name, "reported_after_s": after_s} for kind, name in moves]
    write_scenario(folder, like, NOON | FIELD | {"duration_s": duration_s, "seed": seed}, events)
    (folder / "links.csv").unlink()  # drawn ones cross the tie
    devices = read_table(folder / "devices.csv").set_index("device")
    draw = np.random.default_rng(seed).random(len(devices))
    devices["program"] = np.where((devices.kind == "battery") & (draw < 0.5), "self-consumption", "")
    devices["takes_part"] = np.where((devices.kind == "solar") & (draw < 0.1), "no", "yes")
    devices.to_csv(folder / "devices.csv")
    buses = read_table(folder / "buses.csv").set_index("bus")
    return Town(devices, buses.assign(movable=buses.index.isin(write_switches(folder, buses, devices))), transfers_s)


def write_switches(folder, buses, devices):
    """Gives the buses beyond the switch `cut`."""
    beyond = {bus: {bus} for bus in buses.index}
    for bus, parent in reversed([*buses.parent[buses.parent != ""].items()]):
        beyond[parent] |= beyond[bus]
    poles = {zone: buses[(buses.feeder == zone) & (buses.kv > 1)] for zone in ZONES}
    own = devices.bus[devices.zone == HOME]
    cut = min(poles[HOME].index, key=lambda pole: abs(own.isin(beyond[pole]).mean() - 0.3))
    tail, other = (each.x_m + 1j * each.y_m for each in (poles[HOME].filter(beyond[cut], axis=0), poles[NEIGHBOR]))
    _, near, far = min((abs(a - b), near, far) for near, a in other.items() for far, b in tail.items())
    shift = tail[far] + TIE_M - other[near]  # so that radios reach across it
    buses.loc[buses.feeder == NEIGHBOR, ["x_m", "y_m"]] += shift.real, shift.imag
    buses.to_csv(folder / "buses.csv")
    rows = [f"cut,{buses.parent[cut]},{cut},closed,,", f"tie,{near},{far},open,0.3,0.3"]
    for name, zone in zip(SPURS, ZONES, strict=True):
        end = next(
            bus for bus in buses.index[buses.feeder == zone] if beyond[bus].isdisjoint([*devices.bus, near, far])
        )
        rows.append(f"{name},{buses.parent[end]},{end},closed,,")
    (folder / "switches.csv").write_text("\n".join(["switch,a,b,normally,r_ohm,x_ohm", *rows]))
    return beyond[cut]


def set_apart(folder, zone):
    """Gives that feeder a substation of its own, out of the others' hearing, so that it can be a cell."""
    buses = read_table(folder / "buses.csv")
    substation, is_own = buses[buses.feeder == ""], buses.feeder == zone
    names = {bus: f"{bus}.{zone}" for bus in substation.bus}
    apart = pd.concat([substation, buses[is_own]]).replace({"bus": names, "parent": names})
    pd.concat([buses[~is_own], apart.assign(x_m=apart.x_m + APART_M)]).to_csv(folder / "buses.csv", index=False)
