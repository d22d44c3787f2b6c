"""`agent --check`, the probe's refusals, and inverters that change under an agent that drives them."""

import time
from contextlib import ExitStack, closing
from functools import partial

from ..aimed.stage import until
from ..cluster import fairvolt, spare_port
from ..relay import LOOPBACK
from ..verdicts import Verdicts
from .boxes import Boxes
from .clients import Clients
from .street import QUICK, Home, prepare

NOTICE_S = 15
GREED_W = 1000
CHECKER = -1  # in place of a start's number
CHANGES = {  # by home: the model, the point and its new value
    "swapped": (1, "SN", "another"),
    "updated": (1, "Vr", "2.0"),
    "reset": (704, "VarSetRvrtTms", 0),
}
REFUSED = {"SMA": 1, "OutBack": 1, "FranklinWH": 0}  # with what `--check` exits: it cannot see a timer that never fires
HOMES = [Home(name, "solar", "700 series", 5.6, 5, 2) for name in CHANGES]
HOMES += [Home(make, "solar", make, 5.6, 5, 2) for make in REFUSED]
HOMES += [Home("greedy", "battery", "700 series", 5.6, 5, 2)]


def try_the_guards(work, seed):
    from .plant import Plant  # it needs the extra `pilot`

    ports, verdicts = prepare(work, HOMES, QUICK, seed, (), None), Verdicts()
    with ExitStack() as held:
        plant = held.enter_context(closing(Plant(work / "as-built", HOMES, QUICK)))
        check_inverters(plant, verdicts)
        boxes = held.enter_context(closing(Boxes(work, ports, plant, None, seed, None)))
        token = work / "pilot" / "token"
        change_inverters(plant, held.enter_context(closing(Clients(boxes, HOMES, token, seed))), work, verdicts)
    return verdicts


def check_inverters(plant, verdicts):
    wanted = {plant.tap(row, CHECKER): REFUSED.get(home.make, 0) for row, home in enumerate(HOMES)}
    for port, code in (wanted | {spare_port(): 3}).items():
        done = fairvolt("agent", "--check", f"{LOOPBACK}:{port}", "--nominal-v", 240, check=False)
        verdicts.expect("operation", "`--check` exits as listed", done.returncode == code, done.stdout + done.stderr)
    verdicts.expect("safety", "`--check` writes nothing", not any(server.writes for server in plant.servers))


def charge_harder(der):
    """While it is commanded, it takes 1 kW more than it is asked to, and its commands still read back."""
    step = der.step

    def harder(v_pu, sun_w, var, limit_w, battery_w):
        step(v_pu, sun_w, var, limit_w, None if battery_w is None else battery_w - GREED_W)

    der.step = harder


def change_inverters(plant, clients, work, verdicts):
    expect = partial(verdicts.expect, "safety")

    def status(row):
        return clients.call(row, {}, clients.boxes.newest[row])[1]

    for row, home in enumerate(HOMES):
        until(lambda row=row: "version" in status(row), 60)
        done = fairvolt("engage", "--cluster", work / "pilot", home.name, check=False)
        expect("only a timer that fires is trusted", done.returncode == (home.make in REFUSED), done.stdout)
        if home.make in REFUSED:
            expect("a refused inverter is as found", plant.settings(row) == plant.as_found[row], home.name)
    charge_harder(plant.servers[-1].der)  # while it is far from its limit
    time.sleep(NOTICE_S)
    plant.source_pu = 1.06
    time.sleep(5)
    for server, change in zip(plant.servers, CHANGES.values(), strict=False):
        plant.loop.call_soon_threadsafe(server.set, *change)
    time.sleep(NOTICE_S)
    written = [server.writes for server in plant.servers]
    time.sleep(5)
    for row in clients.rows:
        on = [sample["on"] for sample in plant.samples if sample["row"] == row][-1]
        stopped = status(row)["mode"] == "watching" and plant.servers[row].writes == written[row]
        expect("a changed inverter is not driven", stopped and "VarSetEna" not in on, f"{on}: {status(row)}")
    plant.source_pu = 1.4
    time.sleep(5)
    for row in clients.rows:
        expect("no implausible voltage is believed", (status(row).get("v_pu") or 0) < 1.25, f"{status(row)}")
    done = fairvolt("release", "--cluster", work / "pilot", "--all", check=False)
    verdicts.expect("operation", "`release` exits with 0", done.returncode == 0, done.stdout + done.stderr)
