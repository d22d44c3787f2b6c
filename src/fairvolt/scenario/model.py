"""A checked scenario in memory. Tables are columns of equal length; names are arrays of Python strings."""

from collections.abc import Iterable, Mapping
from dataclasses import dataclass, field, replace
from typing import Any

import numpy as np

from fairvolt.errors import InputError
from fairvolt.scenario.channels import CHANNELS, Channel
from fairvolt.scenario.limits import NEVER_S
from fairvolt.scenario.own_curves import BUILT_IN, NO_CURVE, OwnCurve
from fairvolt.units import BATTERY, SENSOR, SOLAR, TICK_S, TICKS_PER_S, V_HIGH_PU, V_LOW_PU, Array

RADIO_KINDS = ("radio", "partition", "silence", "heal")  # the events that act on links
SWITCHGEAR_KINDS = ("open", "close")  # and on line switches
REGULATOR_CONTROLS = ("own", "member")
PROGRAMS = ("", "self-consumption")
NO_PROGRAM, SELF_CONSUMPTION = range(2)

# The columns of devices.csv that most fleets leave out, with what an empty cell stands for.
RARE_DEVICE_NUMBERS = {
    **dict.fromkeys(("kw_min", "soc_reserve"), 0.0),
    **dict.fromkeys(("kw_max", "kvar_inject", "kvar_absorb"), np.inf),
    **dict.fromkeys(("soc_target", "lag_s", "poll_s", "dead_s", "meter_error_pu", "most_spill"), np.nan),
    "kvar_gain": 1.0,
}
# Those that a new device may have.
DEVICE_LIMITS = ("kw_min", "kw_max", "kvar_inject", "kvar_absorb", "soc_target", "soc_reserve", "most_spill")
DEVICE_DEFAULTS: dict[str, Any] = {**RARE_DEVICE_NUMBERS, "takes_part": True, "takes_curve": np.nan, "recorded_bus": -1}
DEVICE_DEFAULTS |= {"program": NO_PROGRAM, "vars_only": False, "vars_first": False, "own_curve": -1, "meters": ""}
_LEFT_OUT: Any = None


@dataclass(frozen=True)
class Buses:
    name: Array
    parent: Array  # row of the parent; -1 at a source
    feeder: Array
    kv: Array
    r_ohm: Array
    x_ohm: Array
    x_m: Array
    y_m: Array
    load_kw: Array
    load_kvar: Array
    watched: Array  # the band applies here: everywhere, unless buses.csv has a `customer` column

    def __len__(self) -> int:
        return len(self.name)


@dataclass(frozen=True)
class Devices:
    id: Array  # uint32, ascending: the row in the whole scenario, kept when it is split
    name: Array
    bus: Array  # row in `buses`
    kind: Array  # units.SOLAR, BATTERY, SENSOR or STEPPER
    zone: Array  # index into `Scenario.zones`, kept when it is split
    kva: Array
    kw: Array
    kwh: Array
    soc: Array
    soc_min: Array
    soc_max: Array
    ramp_kw_s: Array
    efficiency: Array
    kw_min: Array = _LEFT_OUT  # solar: it gives nothing while the sun gives less
    kw_max: Array = _LEFT_OUT  # solar: a cap on what the sun gives
    kvar_inject: Array = _LEFT_OUT  # the inverter's own limits, as magnitudes; 0.44 kva holds as well
    kvar_absorb: Array = _LEFT_OUT
    soc_target: Array = _LEFT_OUT  # batteries: the charge to return to; NaN for none
    lag_s: Array = _LEFT_OUT  # these three are NaN where the value in `InverterSettings` holds
    poll_s: Array = _LEFT_OUT
    dead_s: Array = _LEFT_OUT
    kvar_gain: Array = _LEFT_OUT  # the inverter gives this multiple of the kvar asked
    takes_part: Array = _LEFT_OUT  # if not, its roof produces while it is not enrolled
    takes_curve: Array = _LEFT_OUT  # 1 or 0; NaN where the value in `InverterSettings` holds
    recorded_bus: Array = _LEFT_OUT  # the row in `buses` at which commissioning believes it to be; -1 for `bus`
    program: Array = _LEFT_OUT  # batteries: index into PROGRAMS
    soc_reserve: Array = _LEFT_OUT  # batteries: the charge that their owners keep for an outage
    vars_only: Array = _LEFT_OUT  # batteries: their owners lend no kW
    vars_first: Array = _LEFT_OUT  # batteries: they give no kW until their zone needs the reserve
    own_curve: Array = _LEFT_OUT  # index into `Scenario.curves`; -1 where the one in `InverterSettings` holds
    meter_error_pu: Array = _LEFT_OUT  # these two are NaN where the value in `InverterSettings` holds
    most_spill: Array = _LEFT_OUT
    meters: Array = _LEFT_OUT  # sensors: the name of the line or transformer whose flow it reads, or nothing

    def __post_init__(self) -> None:
        for name, default in DEVICE_DEFAULTS.items():
            if getattr(self, name) is _LEFT_OUT:
                object.__setattr__(self, name, np.full(len(self), default, object if default == "" else None))

    def __len__(self) -> int:
        return len(self.name)

    @property
    def soc_floor(self) -> Array:
        """For control and for a battery's own job."""
        return np.maximum(self.soc_min, np.minimum(self.soc_reserve, self.soc_max))

    def sun_kw(self, sun: Array | float) -> Array:
        """What each device can give in this share of full sun, before any capacity change."""
        panel_kw = sun * self.kw * (self.kind == SOLAR)
        return np.minimum(panel_kw, self.kw_max) * (panel_kw >= self.kw_min)


@dataclass(frozen=True)
class LineSwitches:
    """One that is normally closed lies on the branch between its buses. The others are ties, with these ohms.

    On an imported feeder a switch has a row for each phase, all of one name.
    """

    name: Array
    a: Array  # row in `buses`
    b: Array
    normally_closed: Array
    r_ohm: Array
    x_ohm: Array

    def __len__(self) -> int:
        return len(self.name)

    @property
    def ends(self) -> Array:
        return np.column_stack([self.a, self.b])

    def branches(self, parent: Array) -> Array:
        """For each that is normally closed, the bus on whose branch it lies."""
        return np.where(parent[self.a] == self.b, self.a, self.b)


NO_LINE_SWITCHES = LineSwitches(*(np.empty(0, kind) for kind in (object, int, int, bool, float, float)))


@dataclass(frozen=True)
class RadioSettings:
    neighbors: int = 8
    loss: float = 0.2
    # Bursts, churn and `far_loss` gain only realism, which was not measured. Off because the promises' radio has none
    # of them. Set them to what your radios do. journal/decisions/radio-model.md, journal/decisions/planned-mesh.md
    burst_s: float = 0.0
    delay_ms: tuple[float, float] = (20.0, 400.0)
    duplicate: float = 0.05
    churn_per_min: float = 0.0
    # A range has the links planned: at 1,500 m, Harrowmere's mean crossing fell from 7.3 to 2.3 s. Off because the
    # range depends on the radios. Set it once you know it. journal/decisions/planned-mesh.md
    range_m: float = 0.0  # how far a radio reaches, which shapes the default links; 0 for unknown
    far_loss: float = 0.0  # what a link as long as `range_m` loses on top of `loss`
    # Shows what a rule's traffic does to real radios. Off because the default rule overloads a channel in a town.
    # Set it before you trust a result for radios that share one. journal/decisions/shared-channel.md
    channel: str = ""

    @property
    def shared(self) -> Channel | None:
        channel = CHANNELS[self.channel] if self.channel else None
        return channel and replace(channel, range_m=self.range_m or channel.range_m)

    @property
    def idle_delay_ms(self) -> tuple[float, float]:
        return self.shared.idle_delay_ms if self.shared else self.delay_ms


@dataclass(frozen=True)
class InverterSettings:
    lag_s: float = 0.2
    noise_pu: float = 0.0002
    swing_error: float = 1.0  # controllers are set up with this multiple of the true swing
    # Steps, slow polls, dead time, trips, `cease` and `vars_fade` show what real hardware does to a rule; that gain was
    # not measured. Off because they differ by make. Set them from the data sheets before you trust a result for real
    # inverters. journal/decisions/simulated-hardware.md
    step_pu: float = 0.0  # readings are rounded to this
    poll_s: float = TICK_S  # a reading is refreshed, and a command taken, this often
    dead_s: float = 0.0  # from a command being taken until the output starts to move
    trip_pu: float = 0.0  # it trips after `trip_s` above this; 0 for never
    trip_s: float = 2.0
    cease: bool = False  # its output stops at once above `trip_pu`
    reenter_s: float = 300.0
    reenter_ramp_s: float = 300.0
    vars_fade: bool = False  # solar gives fewer vars in low sun
    lag_error: float = 1.0  # like `swing_error`, what commissioning believes as multiples of the truth
    noise_error: float = 1.0
    hops_error: float = 1.0
    boot_s: float = 30.0  # a box that lost power with its bus starts this long after that is back
    takes_curve: bool = True  # it can hold a standby curve
    mode_change_s: float = 0.0  # from a lapse until that curve can have 90% of its full effect
    own_curve: str = NO_CURVE.name  # what it follows on its own settings: the name of one of `Scenario.curves`
    meter_error_pu: float = 0.0  # each meter has a fixed error of up to this much, either way
    most_spill: float = 1.0  # the largest share of its sun that a roof gives up


@dataclass(frozen=True)
class RegulatorSettings:
    """For the regulators and switched capacitors of an imported feeder."""

    # Members took the IEEE 8500 from 25,007 customer-seconds out of band to none in half an hour of cloud, and from
    # never fair to 99.8%. Off because a feeder's regulators run their own settings until each gets a radio and a
    # controller. Turn it on wherever they can. journal/decisions/member-taps.md
    control: str = "own"  # as in the feeder's files; "member": they join the consensus
    patience_s: float = 20.0  # members: how long the inverters cover for one tap before it is made
    advised: bool = False  # `--regulators advised` added to the overrides, which the user's own files lack


@dataclass(frozen=True)
class Event:
    """Something that happens to the selected buses and devices. `fields` holds the rest of its table in the file.

    A `profile` field is an array of (t_s, value) rows. Beyond the shared format, `clock` steps the clocks of the
    selected devices by `by_s`, and `kill`, `freeze` and `wipe` hit whole `hosts` (a list of numbers) for `down_s`.
    """

    at_s: float
    kind: str
    buses: Array  # rows, resolved from the selector
    devices: Array
    fields: Mapping[str, Any] = field(default_factory=dict)
    number: int = 0  # its place among the whole scenario's events, kept when that is split

    @property
    def tick(self) -> int:
        """The first tick that it affects."""
        return round(self.at_s * TICKS_PER_S)


@dataclass(frozen=True)
class Scenario:
    name: str
    duration_s: float
    seed: int
    source_pu: float
    solar: float
    load: float
    buses: Buses
    devices: Devices
    zones: tuple[str, ...]
    links: Array  # (m, 2) rows of `devices`, each pair once
    radio: RadioSettings = RadioSettings()
    inverters: InverterSettings = InverterSettings()
    events: tuple[Event, ...] = ()  # in order of time
    circuit: Mapping[str, Array] | None = None  # an imported unbalanced network: the arrays of circuit.npz
    band_pu: tuple[float, float] = (V_LOW_PU, V_HIGH_PU)
    regulators: RegulatorSettings = RegulatorSettings()
    overrides: tuple[Mapping[str, Any], ...] = ()  # already applied to `circuit`; change them with `with_overrides`
    starts_at_h: float | None = None  # the time of day at 0 s, which pages show
    doubts: tuple[tuple[str, str], ...] = ()  # what was odd in its files but left no trace here: what about, and why
    installed_ids: tuple[int, ...] = ()  # of the devices that joined a running cluster
    as_loaded: "Scenario | None" = field(default=None, repr=False, compare=False)  # shows what a program has replaced
    line_switches: LineSwitches = NO_LINE_SWITCHES
    curves: tuple[OwnCurve, ...] = BUILT_IN
    # Nobody has named these, so they may have been cut at forks. Tables that fairvolt writes name every zone.
    default_zones: tuple[str, ...] = field(default=(), compare=False)

    @property
    def ticks(self) -> int:
        return round(min(self.duration_s, NEVER_S) * TICKS_PER_S)

    @property
    def is_endless(self) -> bool:
        return self.duration_s == np.inf

    def require_end(self) -> None:
        if self.is_endless:
            raise InputError(f"{self.name}: duration_s = inf is only for `run` and `prepare`; give it in seconds")

    @property
    def device_places_m(self) -> Array:
        return np.c_[self.buses.x_m, self.buses.y_m][self.devices.bus]

    @property
    def in_table(self) -> Array:
        return ~np.isin(self.devices.id, self.installed_ids)

    @property
    def has_job(self) -> Array:
        """The batteries that have a program, or a schedule at any time."""
        has_job = self.devices.program != NO_PROGRAM
        for event in self.events:
            if event.kind == "program":
                has_job[event.devices] = True
        return has_job & (self.devices.kind == BATTERY)

    @property
    def own_curve(self) -> Array:
        """For each device, an index into `curves`. It is 0 for one that has none."""
        names, own = [curve.name for curve in self.curves], self.devices.own_curve
        if self.inverters.own_curve not in names:
            raise InputError(f"{self.name}: own_curve is {self.inverters.own_curve!r}, not one of {', '.join(names)}")
        return np.where(own < 0, names.index(self.inverters.own_curve), own) * (self.devices.kind < SENSOR)

    @property
    def enrolled_at_start(self) -> Array:
        return self.devices.takes_part & ~enrolled_later(self.events, len(self.devices))


def enrolled_later(events: Iterable[Event], devices: int) -> Array:
    named = np.zeros(devices, bool)
    for event in events:
        if event.kind == "enroll":
            named[event.devices] = True
    return named


def plain_line_name(name: str) -> str:
    """To OpenDSS, `Line.Sw7` is `sw7`."""
    return name.lower().removeprefix("line.")
