"""What real inverters do that the SunSpec models do not lead one to expect, and which makes do it.

Each is written from a description. No hardware, and no maker's simulator, was met.
"""

from typing import NamedTuple


class Quirks(NamedTuple):
    # Each habit tries the agent against a fault of real makes; that gain was not measured. All are off because the
    # standard has none of them. A make below, or a test, turns on those that it needs. journal/decisions/real-makes.md
    make: str = "EPRI"
    # Its map.
    legacy: bool = False  # models 101 and 120 to 126, in place of the 700 series
    floats: bool = False  # model 111 in place of 101
    without: tuple[int, ...] = ()  # models
    also: tuple[int, ...] = ()  # models. Where it has both 121 and 702, they show the same caps
    stored_curves: int = 2
    hidden: tuple[str, ...] = ()  # points that are not implemented
    unreadable: tuple[str, ...] = ()  # a read that touches one of these is refused
    charge_in_802: bool = False
    hybrid: bool = False  # a battery's `W` has its roof's solar too; model 160 has them apart
    rescales: bool = False  # its scale factors keep changing
    # Its answers.
    answer_s: float = 0.0
    drops_every_s: float = 0.0  # its connection
    one_connection: bool = False
    zeros_every_s: float = 0.0  # one frame of measurements is all zeros
    sleeps: bool = False  # without sun it shows no measurements
    busy_after_write: bool = False  # it refuses the next read
    saving_s: float = 0.0  # it answers a write of a cap or a curve that much later
    shows_after_s: float = 0.0  # it answers such a write at once, and takes it that much later
    # Its controls.
    control_off: bool = False  # it answers every write with an exception
    no_function_16: bool = False
    reversed_vars: bool = False
    dead_timers: bool = False
    any_message_timers: bool = False  # reads restart them too
    enable_timers: bool = False  # only a write of the enable restarts them
    enable_in_flash: bool = False
    limit_on_edge: bool = False  # a new limit reads back, but is taken only when its enable goes from 0 to 1
    stuck_limit: bool = False  # a new limit reads back, and is never taken
    standby_under: float = 0.0  # a limit below this share stops it
    factory_limit: bool = False  # enabled, at 100%
    fixed_power_factor: bool = False  # enabled, and it overrides any command of vars
    ordered_rates: bool = False  # it refuses a write that leaves its least battery power above its most
    rates_of_charge_limit: bool = False  # `OutWRte` counts from `WChaMax`, and not from the discharge rate
    no_negative_power: bool = False  # it refuses a negative `WSet`
    no_grid_charging: bool = False
    obeys_rates: bool = False  # the rates that are set in model 702 bound its battery
    fixed_caps: bool = False  # it refuses a write of `WMax` or `VAMax`
    # Its volt-var curve. By default an installer has enabled IEEE 1547's, and a command of vars overrides it.
    curve_off: bool = False
    adoption_s: float = 0.0  # for so long, model 705 shows that an adoption is in progress
    curve_overrides: bool = False  # a command of vars, as in OpenDER
    command_ends_curve: bool = False  # enabling a command of vars disables it

    @property
    def can_be_driven(self) -> bool:
        return self.make in ("EPRI", "Fronius", "FIMER") and not self.dead_timers


_TIMERS = (
    "VArPct_RvrtTms",
    "WMaxLimPct_RvrtTms",
    "InOutWRte_RvrtTms",
    "VarSetRvrtTms",
    "WMaxLimPctRvrtTms",
    "WSetRvrtTms",
)
_NO_SUN = ("WAval",)  # no dump of a real inverter has it

_FRONIUS = Quirks(
    "Fronius", legacy=True, floats=True, hidden=_NO_SUN, zeros_every_s=11, any_message_timers=True, standby_under=0.1
)._replace(rates_of_charge_limit=True, without=(126,), fixed_caps=True)
_PROFILE_1547 = Quirks(
    "OutBack", hidden=(*_NO_SUN, *_TIMERS, "WSet", "WSetPct", "VarSet", "VarSetPct"), factory_limit=True
)

MAKES = {
    "Fronius": _FRONIUS,
    "Fronius GEN24": _FRONIUS._replace(limit_on_edge=True, ordered_rates=True, hybrid=True, busy_after_write=True),
    "SMA": Quirks(
        "SMA",
        legacy=True,
        hidden=(*_NO_SUN, *_TIMERS, "VArMaxPct"),
        unreadable=("Conn_WinTms", "WMaxLimPct_WinTms", "OutPFSet_WinTms"),
        sleeps=True,
        fixed_power_factor=True,
        enable_in_flash=True,
    ),
    "SolarEdge": Quirks("SolarEdge", legacy=True, without=(120, 121, 122, 123, 124, 126), one_connection=True),
    "OutBack": _PROFILE_1547,
    "Kostal": _PROFILE_1547._replace(make="Kostal", charge_in_802=True, no_function_16=True),
    "FranklinWH": Quirks("FranklinWH", hidden=_NO_SUN, no_negative_power=True, dead_timers=True),
    "FIMER": Quirks("FIMER", legacy=True, hidden=_NO_SUN),
}
