"""A record's rows as arrays of ticks by devices, and the physics that follows from them."""

from functools import cached_property
from itertools import groupby, pairwise
from pathlib import Path

import numpy as np
import pyarrow.feather as feather
import pyarrow.parquet as parquet

from .inverters import find_beats, outputs
from .own_curves import on_own_curves_pu
from .wires import BalancedWires
from .world import TICK_S, World, ticks

PUBLIC = ["v_pu", "cmd_kw", "cmd_kvar", "p_kw", "q_kvar", "soc", "epoch"]
FLOAT_SIGNALS = ["read_pu", "scale", "soc_estimate", "total_kvar", "job_kw", "limit_depth"]
WHOLE_SIGNALS = ["enrolled", "running", "command_age_ticks", "silent_ticks", "messages", "service", "curve"]
BEFORE_JOINING = {"scale": 1, "soc_estimate": np.nan, "total_kvar": np.nan, "command_age_ticks": 255}
LAGS_TO_SETTLE = 5
LIFE_TICKS = SILENCE_TICKS = 20


def read_piece(path: Path):
    """The ticks, device names and columns of one Parquet file and the file of signals beside it."""
    table = parquet.read_table(path, read_dictionary=["device"], use_threads=False)
    signals = feather.read_table(path.parents[1] / "signals" / f"{path.stem}.arrow", use_threads=False)
    tick = np.unique(np.rint(table["t_s"].to_numpy() / TICK_S).astype(int))
    names = table["device"].slice(0, len(table) // len(tick)).to_pylist()
    columns = {name: table[name].to_numpy() for name in PUBLIC}
    for name in FLOAT_SIGNALS + WHOLE_SIGNALS:
        zeros = bytes(len(table) * (4 if name in FLOAT_SIGNALS else 1))
        raw = b"".join(signals[name].to_pylist()) if name in signals.column_names else zeros
        columns[name] = np.frombuffer(raw, "<f4" if name in FLOAT_SIGNALS else f"<u{len(raw) // len(table)}")
    columns["switches"] = np.frombuffer(b"".join(signals["switches"].to_pylist()), "<i2")
    return tick, names, {name: column.reshape(len(tick), len(column) // len(tick)) for name, column in columns.items()}


def region_files(record: Path):
    files = sorted((record / "devices.parquet").glob("region*.parquet"))
    return [list(same) for _, same in groupby(files, key=lambda path: path.name.split("-")[0])]


def read_stretches(record: Path, files):
    """One region's unbroken stretches of ticks. A killed grid simulator leaves more than one."""
    pieces = [read_piece(path) for path in files]
    names = pieces[-1][1]
    world = World.read(record).around(names)
    tick = np.concatenate([piece[0] for piece in pieces])
    listed = np.concatenate([np.tile(np.arange(len(names)) < len(some), (len(at), 1)) for at, some, _ in pieces])
    columns = {"listed": listed, "switches": np.concatenate([piece[2].pop("switches") for piece in pieces])}
    for name in list(pieces[0][2]):
        columns[name] = np.full(listed.shape, BEFORE_JOINING.get(name, 0), pieces[0][2][name].dtype)
        columns[name][listed] = np.concatenate([piece[2].pop(name).ravel() for piece in pieces])
    age_ticks, idle = columns["command_age_ticks"].min(axis=1), ~columns["q_kvar"].any(axis=1)
    fresh, stale = (age_ticks == 255) & idle, (age_ticks >= 254) & idle
    edges = [0, *np.flatnonzero((np.diff(tick) != 1) | (fresh[1:] & ~stale[:-1])) + 1, len(tick)]
    return [
        Stretch(world, tick[start:end], {name: column[start:end] for name, column in columns.items()})
        for start, end in pairwise(edges)
    ]


class Stretch:
    def __init__(self, world, tick, columns):
        self.world, self.tick = world, tick
        self.__dict__.update(columns)
        self.enrolled, self.running = self.enrolled.astype(bool), self.running.astype(bool)
        self.in_service, self.connected = self.service == 0, self.enrolled | world.bystander
        self.connected |= world.has_own_curve & np.logical_or.accumulate(self.enrolled)
        self.battery, self.solar = world.is_kind("battery"), world.is_kind("solar")
        self.step_kw = world.column("ramp_kw_s") * np.float32(TICK_S)
        self.rounding_kw = 2e-5 * np.maximum(world.column("kva"), 1)

    @cached_property
    def kva(self):
        return self.world.column("kva") * self.scale

    @cached_property
    def kw(self):
        return self.world.column("kw") * self.scale

    @cached_property
    def sun_kw(self):
        """What an export limit leaves. That is taken from the record, and judged by the drills that give limits."""
        if not self.limit_depth.any():
            return self.whole_sun_kw
        return np.minimum(self.whole_sun_kw, np.where(self.limit_depth, (1 - self.limit_depth) * self.kw, np.inf))

    @cached_property
    def whole_sun_kw(self):
        column = self.world.column
        panels_kw = column("kw") * self.world.weather("solar", self.tick) * self.solar
        return np.minimum(panels_kw, column("kw_max")) * (panels_kw >= column("kw_min")) * self.scale

    @cached_property
    def brightest_sun(self):
        return self.world.weather("solar", self.tick).max(axis=0, initial=1)

    @cached_property
    def own_kvar(self):
        """By sign: the inverter's own limit, beside its share of the rating."""
        limits = {+1: self.world.column("kvar_inject"), -1: self.world.column("kvar_absorb")}
        own = {
            sign: np.minimum(most, 1e9) * self.scale
            if np.isfinite(most).any()
            else np.broadcast_to(most, self.scale.shape)
            for sign, most in limits.items()
        }
        if self.world.inverters("vars_fade"):
            sun = self.sun_kw / np.maximum(self.kva, 1e-12)
            faded_kvar = np.where(self.solar & (sun < 0.2), 0.44 * self.kva * sun / 0.2 * (sun >= 0.05), np.inf)
            own = {sign: np.minimum(most, faded_kvar) for sign, most in own.items()}
        return own

    @cached_property
    def useful_kvar(self):
        """By sign: the most that it can give that way. A gain under 1 holds it as a limit would."""
        gain = self.world.column("kvar_gain")
        weak_kvar = np.where(gain < 1, 0.44 * self.kva * np.maximum(gain, 0), np.inf)
        return {sign: np.minimum(most, weak_kvar) for sign, most in self.own_kvar.items()}

    @cached_property
    def _lagged(self):
        if self.world.is_pilot:
            return self.p_kw - self.neutral_kw, self.q_kvar
        return outputs(self, find_beats(self))

    lagged_kw = property(lambda self: self._lagged[0])
    lagged_kvar = property(lambda self: self._lagged[1])

    @cached_property
    def waiting_ticks(self):
        """The longest that a command waits for its inverter's poll and dead time."""
        return ticks(self.world.inverters("poll_s") + self.world.inverters("dead_s")) - 1

    @cached_property
    def settling_ticks(self):
        """What each inverter's poll, dead time and lag need to follow a command."""
        inverters = self.world.inverters
        return (inverters("poll_s") + inverters("dead_s") + LAGS_TO_SETTLE * inverters("lag_s")) / TICK_S

    @cached_property
    def wires(self):
        if not self.world.is_imported:
            return BalancedWires(self)
        from .feeder import FeederWires  # OpenDSS is an extra

        return FeederWires(self)

    @cached_property
    def _solved(self):
        return self.wires.as_recorded(self)

    bus_pu = property(lambda self: self._solved[0])
    device_pu = property(lambda self: self._solved[1])

    @cached_property
    def neutral_kw(self):
        """An inverter that has tripped stays so."""
        return np.where(self.in_service, np.minimum(self.sun_kw, self.kva) * self.connected, self.p_kw * self.solar)

    @cached_property
    def uncontrolled_pu(self):
        if self.world.has_own_curve.any():
            return on_own_curves_pu(self)
        return self.wires.voltages(slice(None), self.neutral_kw, np.zeros_like(self.neutral_kw))

    @cached_property
    def weather_pu(self):
        return self.wires.weather_pu(self.uncontrolled_pu, self.neutral_kw)

    @cached_property
    def unprovoked_pu(self):
        """Members' steps are control, and so are those that control provokes."""
        if self.world.has_members or not self.switches.size:
            return self.weather_pu
        return self.wires.weather_pu(self.uncontrolled_pu, self.neutral_kw, with_asked_steps=True)

    def outside(self, bus_pu, by_pu=0):
        """+1 for a customer over the band, -1 for one under it."""
        (low_pu, high_pu), by_pu = self.world.band_pu, by_pu + self.wires.edge_pu
        return ((bus_pu > high_pu + by_pu).astype(np.int8) - (bus_pu < low_pu - by_pu)) * self.world.customer

    @cached_property
    def accepted(self):
        """Whether the inverter took a new command for this tick."""
        age = self.command_age_ticks
        return (age <= before(age, 255)) & (age < 255)

    @cached_property
    def on_standby(self):
        return (self.command_age_ticks > LIFE_TICKS) & (self.curve != 0) & self.enrolled

    @cached_property
    def on_own_curve(self):
        is_left_alone = ~self.enrolled | (self.command_age_ticks > LIFE_TICKS) & (self.curve == 0)
        return self.world.has_own_curve & self.connected & is_left_alone

    def has_lapsed(self, name):
        """At each tick, whether this member's controller is dead or hears nobody."""
        device = self.world.devices.index.get_loc(name)
        return (self.command_age_ticks[:, device] > LIFE_TICKS) | (self.silent_ticks[:, device] >= SILENCE_TICKS)

    @cached_property
    def faulty_sensor(self):
        faulty = np.zeros(self.v_pu.shape, bool)
        for event in self.world.of_kind("sensor"):
            lasts_s = TICK_S if event["fault"] == "spike" else event.get("down_s", 1e9)
            is_on = (self.tick >= ticks(event["at_s"])) & (self.tick < ticks(event["at_s"] + lasts_s))
            faulty |= is_on[:, None] & self.world.selected(event)[1]
        return faulty


def before(values, first=None):
    """Each tick's row of the tick before."""
    return np.concatenate([values[:1] if first is None else np.full_like(values[:1], first), values[:-1]])


def last_true(mask, never=-1):
    """For each tick, the row at or before it where `mask` last held."""
    rows = np.arange(len(mask), dtype=np.int32).reshape(-1, *[1] * (mask.ndim - 1))
    return np.maximum.accumulate(np.where(mask, rows, np.int32(never)), axis=0)


def ticks_since(mask, never=-1):
    return np.arange(len(mask), dtype=np.int32).reshape(-1, *[1] * (mask.ndim - 1)) - last_true(mask, never)
