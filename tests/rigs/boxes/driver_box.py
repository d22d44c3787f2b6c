"""An agent's driver beside one inverter on the bench. The test stands in for the controller."""

import threading
import time
from contextlib import closing, contextmanager

from rigs.boxes.inverter_bench import bench, eventually, street
from rigs.boxes.local_state import LocalState

from fairvolt.agent.commander import Order
from fairvolt.agent.driver import Driver
from fairvolt.agent.identity import Identity
from fairvolt.agent.points import IDENTITY
from fairvolt.agent.registers import Registers
from fairvolt.agent.set_points import SetPoint
from fairvolt.agent.settings import AgentSettings, InverterAccess
from fairvolt.commissioning.commission import commission
from fairvolt.launch.pilot.server import InverterServer
from fairvolt.wire.addresses import loopback_addresses

WORLD = street()
SOLAR_ROW, BATTERY_ROW = 0, 3
NO_RAMP = {"ramp_kw_s": 1000}  # so that only a bound can hold a first command back
LIMIT, ENABLE, TIMER = ((704, f"WMaxLimPct{part}") for part in ("", "Ena", "RvrtTms"))


def settings_of(row, address, told=(), **access):
    """`told` replaces the controller's own settings."""
    inverter = InverterAccess(address, 1, **{"nominal_v": 240.0, "revert_s": 2, "only_client": True} | access)
    controller = commission(WORLD).settings[row : row + 1].copy()
    for name, value in dict(told).items():
        controller[name] = value
    return AgentSettings("c", "n", "none", 1, bytes(32), "t", address, inverter, controller, [], [], 1)


def after(seconds):
    until_s = time.monotonic() + seconds
    return lambda: time.monotonic() > until_s


class Box:
    def __init__(self, held, row, quirks, prepare=lambda bench: None, **options):
        self._held = held
        (self.address,) = loopback_addresses(1, 0).hosts
        self.bench = held.enter_context(bench(WORLD, [row], [quirks], [self.address]))
        self.server = self.bench.servers[0]
        prepare(self.bench)
        options.setdefault("no_export_limit", Identity(*(self.server.get(1, name) or "" for name in IDENTITY)).name)
        self.settings = settings_of(row, self.address, **options)
        self.sent = []  # the time, point name and value of each write
        self.state = LocalState()
        self.driver = self.start(self.state)

    def start(self, state):
        driver = self._held.enter_context(closing(Driver(self.settings, state)))
        store = driver.registers.store

        def noted(adjacent):
            self.sent += [(time.monotonic(), name, value) for (_, name), value in adjacent.items()]
            store(adjacent)

        driver.registers.store = noted
        return driver

    def restart(self):
        self.driver.close()
        self.driver = self.start(self.state)

    def written(self, name):
        return [value for _, each, value in self.sent if each == name]

    def engage(self, alone=True):
        """Why not, if not."""
        self.driver.ask_for_probe(alone)
        eventually(lambda: not self.driver.probe_wanted, 90)
        assert self.state.now.engaged != bool(self.driver.refusal)
        return self.driver.refusal

    def assume_probed(self, *habits):
        """For tests of driving alone, which need not spend a probe's time."""
        for (model, name), _ in self.server.settings().items():
            if name.endswith("RvrtTms"):
                self.server.set(model, name, self.settings.inverter.revert_s)
        for point, mode in (((704, "VarSetMod"), 4), ((704, "WSetMod"), 1), ((123, "VArPct_Mod"), 2)):
            self.server.set(*point, mode)
        eventually(lambda: self.driver.reading)
        self.state.save(
            engaged=True,
            identity=f"{self.server.quirks.make} OpenDER {self.server.serial}",
            to_restore=[],
            level_kw=0,
            habits=[*habits],
        )

    def release(self):
        self.driver.release_wanted = True
        eventually(lambda: self.state.now.to_restore is None)

    def drive(self, kw, kvar, until, drivers=None, scale=1, limit_s=20):
        def ordered():
            for driver in drivers or [self.driver]:
                driver.order = Order(driver.lease, time.monotonic(), SetPoint(kw, kvar, scale, True))
            return until()

        eventually(ordered, limit_s)

    def gives(self, kw, kvar):
        return lambda: abs(self.server.der.w / 1000 - kw) < 0.02 and abs(self.server.der.var / 1000 - kvar) < 0.02


def driven(box, row, quirks, **options):
    box = box(row, quirks, **options)
    box.as_found = box.server.settings()
    assert box.engage() == ""
    box.drive(-1, -1, box.gives(3 if row == SOLAR_ROW else -1, -1))
    return box


@contextmanager
def client_of(box, timeout_s=1):
    with closing(Registers(box.address, 1, timeout_s, lambda: True)) as registers:
        registers.discover()
        registers.fetch([LIMIT])
        yield registers


@contextmanager
def poller(box, every_s):
    def poll(registers):
        while not stop.wait(every_s):
            registers.fetch([(1, "Mn")])

    stop = threading.Event()
    with client_of(box) as registers:
        thread = threading.Thread(target=poll, args=[registers])
        thread.start()
        try:
            yield
        finally:
            stop.set()
            thread.join()


def changed(box):
    return {point: value for point, value in box.server.settings().items() if value != box.as_found[point]}


def stating(model, **values):
    return lambda bench: [bench.servers[0].set(model, name, value) for name, value in values.items()]


def vars_in_percent(server, wholes, name, value=InverterServer._value):
    """`wholes` are those of a positive and of a negative percentage."""
    if name != "var":
        return value(server, name)
    percent = server.get(123, "VArMaxPct")
    return percent / 100 * wholes[percent < 0]
