"""The drills' street: its homes as they were commissioned and as they are, and the folder of their settings files."""

from typing import NamedTuple

from ..cluster import fairvolt, spare_port
from ..relay import LOOPBACK
from ..scenarios import write_settings

HOP_OHM = 0.01, 0.015
VAR_SHARE = 0.44


class Home(NamedTuple):
    name: str
    kind: str
    make: str
    kva: float
    kw: float
    ramp_kw_s: float
    nameplate: float = 1.0  # the real inverter, as a multiple of what was commissioned
    soc: float = 0.6


class Pace(NamedTuple):
    speed: int  # steps of an inverter in each of its own
    poll_s: float
    lag_s: float


REAL, QUICK = Pace(1, 1.0, 2.2), Pace(8, 0.3, 0.3)
KWH, FLOOR, CEILING = 10, 0.2, 0.9
HOMES = [
    Home("roof", "solar", "700 series", 7.6, 6.8, 3),
    Home("cellar", "battery", "700 series", 5.6, 5, 1, nameplate=1.25),
    Home("barn", "solar", "legacy", 7.6, 6.8, 1.5, nameplate=0.95),
    Home("garage", "battery", "FIMER", 5.6, 5, 2, soc=CEILING - 0.006),
    Home("shed", "solar", "Fronius", 5.6, 5, 2),
    Home("loft", "solar", "Fronius GEN24", 5.6, 5, 2),
]


def write_street(folder, homes, pace, seed, as_built=False):
    folder.mkdir(parents=True)
    buses = ["bus,parent,feeder,kv,r_ohm,x_ohm,x_m,y_m,load_kw,load_kvar", "h0,,,0.24,0,0,0,0,0,0"]
    devices = ["device,bus,kind,kva,kw,ramp_kw_s,kwh,soc,soc_min,soc_max,efficiency"]
    for n, home in enumerate(homes, 1):
        size, charge = home.nameplate if as_built else 1, f"{KWH},{home.soc},{FLOOR},{CEILING}"
        buses.append(f"h{n},h{n - 1},F,0.24,{HOP_OHM[0]},{HOP_OHM[1]},{20 * n},0,0,0")
        rating = f"{home.kva * size},{home.kw * size},{home.ramp_kw_s}"
        devices.append(f"{home.name},h{n},{home.kind},{rating},{charge if home.kind == 'battery' else '0,0,0,0'},1")
    (folder / "buses.csv").write_text("\n".join(buses))
    (folder / "devices.csv").write_text("\n".join(devices))
    inverters = {"poll_s": pace.poll_s, "lag_s": pace.lag_s, "dead_s": 0.1, "step_pu": 0.0004}
    write_settings(folder, {"duration_s": 60, "seed": seed, "inverters": inverters}, [])


def prepare(work, homes, pace, seed, options, environment):
    """Gives each box's port. Each start gets its inverter's port when it is made."""
    write_street(work / "street", homes, pace, seed)
    write_street(work / "as-built", homes, pace, seed, as_built=True)
    ports = [spare_port() for _ in homes]
    rows = [f"{home.name},{LOOPBACK}:{port},{LOOPBACK}:{spare_port()}" for home, port in zip(homes, ports, strict=True)]
    (work / "boxes.csv").write_text("\n".join(["device,agent,inverter", *rows]))
    fairvolt(
        "prepare", work / "street", "--agents", work / "boxes.csv", "--out", work / "pilot", *options, env=environment
    )
    return ports
