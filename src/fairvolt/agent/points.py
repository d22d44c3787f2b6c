"""Where SunSpec keeps each reading and each control: first in the 700 series, then in the legacy models."""

import math
from typing import NamedTuple

Point = tuple[int, str]  # model and name; in a repeating group the name is like `module.2.DCW`

_INVERTERS = (101, 102, 103, 111, 112, 113)
_METERS = (201, 202, 203, 204, 211, 212, 213, 214)

_TO_NEUTRAL, _BETWEEN_LINES = ("PhVphA", "PhVphB", "PhVphC"), ("PPVphAB", "PPVphBC", "PPVphCA")
_IN_MODELS_202_TO_204 = ("PhVphAB", "PhVphBC", "PhVphCA")

USED_MODELS = frozenset((1, *_INVERTERS, 120, 121, 122, 123, 124, 160, *_METERS, 701, 702, 704, 713, 714, 715, 802))
USED_MODELS |= {126, 705}


def _voltages(model: int) -> tuple[tuple[str, ...], ...]:
    """The phases that are measured alike, and then the averages, which would hide the worst of them."""
    if model == 701:
        return ("VL1", "VL2", "VL3"), ("VL1L2", "VL2L3", "VL3L1"), ("LNV",), ("LLV",)
    between_lines = _IN_MODELS_202_TO_204 if 202 <= model <= 204 else _BETWEEN_LINES
    return (_TO_NEUTRAL, between_lines, ("PhV",), ("PPV",)) if model in _METERS else (_TO_NEUTRAL, between_lines)


VOLTAGES = tuple(
    tuple((model, name) for name in names) for model in (701, *_INVERTERS, *_METERS) for names in _voltages(model)
)
NOMINAL_VOLTAGE = ((702, "VNom"), (121, "VRef"), (702, "VNomRtg"))
VOLTAGE_OFFSET = (121, "VRefOfs")  # model 126 takes it off the voltage
WATTS = ((701, "W"), *((model, "W") for model in _INVERTERS))
VARS = ((701, "Var"), *((model, "VAr") for model in _INVERTERS))
METERED_WATTS, METERED_VARS = (tuple((model, name) for model in _METERS) for name in ("W", "VAR"))
AVAILABLE_WATTS = ((122, "WAval"),)
CHARGE_PERCENT = ((713, "SoC"), (124, "ChaState"), (802, "SoC"))
IDENTITY = ("Mn", "Md", "Vr", "SN")  # of model 1

MOST_VA = ((702, "VAMax"), (702, "VAMaxRtg"), (121, "VAMax"), (120, "VARtg"))
MOST_WATTS = ((702, "WMax"), (702, "WMaxRtg"), (121, "WMax"), (120, "WRtg"))
MOST_INJECTED = ((702, "VarMaxInj"), (702, "VarMaxInjRtg"), (121, "VArMaxQ1"), (120, "VArRtgQ1"))
MOST_ABSORBED = ((702, "VarMaxAbs"), (702, "VarMaxAbsRtg"), (121, "VArMaxQ4"), (120, "VArRtgQ4"))
MOST_CHARGING = ((702, "WChaRteMax"), (702, "WChaRteMaxRtg"), (120, "MaxChaRte"), (124, "WChaMax"))
MOST_DISCHARGING = ((702, "WDisChaRteMax"), (702, "WDisChaRteMaxRtg"), (120, "MaxDisChaRte"))
CAPS = tuple(((model, "VAMax"), (model, "WMax")) for model in (702, 121))
RATE_CAPS = (702, "WChaRteMax"), (702, "WDisChaRteMax")
# These bound a battery too, but no percentage counts from them.
MOST_INJECTED_CHARGING = ((121, "VArMaxQ2"), (120, "VArRtgQ2"))
MOST_ABSORBED_CHARGING = ((121, "VArMaxQ3"), (120, "VArRtgQ3"))
MOST_INTO_BANK = ((802, "WChaRteMax"), (702, "VAChaRteMax"), (124, "VAChaMax"))
MOST_OUT_OF_BANK = ((802, "WDisChaRteMax"), (702, "VADisChaRteMax"))
OUTPUT_SETTINGS = (
    *((702, name) for name in ("VAMax", "WMax", "VarMaxInj", "VarMaxAbs")),
    *((121, name) for name in ("VAMax", "WMax", "VArMaxQ1", "VArMaxQ2", "VArMaxQ3", "VArMaxQ4")),
)
RATE_SETTINGS = (
    *((702, name) for name in ("WChaRteMax", "WDisChaRteMax", "VAChaRteMax", "VADisChaRteMax")),
    (124, "WChaMax"),
)
STORAGE_RATINGS = ((713, "WHRtg"), (702, "WChaRteMaxRtg"), (702, "WDisChaRteMaxRtg"))
LEAST_CHARGE = ((124, "MinRsvPct"), (802, "SoCRsvMin"), (802, "SoCMin"))
MOST_CHARGE = ((802, "SocRsvMax"), (802, "SoCMax"))

FREQUENCY = tuple((model, "Hz") for model in (701, *_INVERTERS))
CONNECTED = ((701, "ConnSt"), (122, "ECPConn"))
ALARMS = ((701, "Alrm"), *((model, "Evt1") for model in _INVERTERS))
DER_MODE = (701, "DERMode")
GRID_TIE = (*FREQUENCY, *CONNECTED, *ALARMS, DER_MODE)
LOCAL_CONTROL = ((715, "LocRemCtl"), (802, "LocRemCtl"))  # 1 while somebody services it

DEVICE_TYPE, SOLAR_AND_STORAGE = (120, "DERTyp"), 82
GRID_CHARGING = (124, "ChaGriSet")
FIXED_POWER_FACTOR = ((704, "PFWInjEna"), (704, "PFWAbsEna"), (123, "OutPFSet_Ena"))


class Span(NamedTuple):
    """Of a battery's power; discharging is positive."""

    least_kw: float
    most_kw: float

    def nearest(self, kw: float) -> float:
        return min(max(kw, self.least_kw), self.most_kw)

    def including(self, *kws: float) -> "Span":
        return Span(min((self.least_kw, *kws)), max((self.most_kw, *kws)))


class Control(NamedTuple):
    model: int
    values: dict[str, int]  # the adjacent points that carry the command, with their signs
    enable: str
    timer: str
    setup: dict[str, int]  # these and the timer may be stored in flash, so they are written only when they differ
    percent_of: tuple[Point, ...] = ()  # else in W or var
    enabled: int = 1
    limits: bool = False  # so at 100% it asks for nothing
    or_percent_of: tuple[Point, ...] = ()  # in the other direction
    priority: str = ""  # set to `VARS_FIRST` once, if the inverter lets it be


class CurveModel(NamedTuple):
    number: int
    group: str  # of its stored curves
    var: str  # a curve's points are `V1`, this with 1, and so on
    head: tuple[str, ...]  # the settings before the stored curves; the enable is last
    setup: dict[str, float]  # of a curve: in percent of the most vars, which come first, about a fixed voltage
    optional: tuple[str, ...]  # of a curve; the response time is first
    response_share: float  # of the time for 90% of a change
    adopts: bool  # it follows the first curve, which is a copy of a stored one
    carried: tuple[str, ...] = ()  # of a curve: no agent sets these, but an adoption copies them

    @property
    def enable(self) -> str:
        return self.head[-1]

    @property
    def response(self) -> str:
        return self.optional[0]


CURVE_MODELS = (
    CurveModel(
        *(705, "Crv", "Var", ("RvrtTms", "RvrtCrv", "Ena")),
        setup={"DeptRef": 1, "Pri": 1, "VRef": 100, "VRefAutoEna": 0},
        optional=("RspTms", "Pri", "VRef", "VRefAutoEna"),
        response_share=1,
        adopts=True,
        carried=("VRefAutoTms",),
    ),
    CurveModel(
        *(126, "curve", "VAr", ("RvrtTms", "ActCrv", "ModEna")),
        setup={"DeptRef": 2},
        optional=("RmpTms",),
        response_share=math.log(20) / math.log(10),
        adopts=False,
    ),
)

VAR_CONTROL, LIMIT_CONTROL, BATTERY_CONTROL = "vars", "curtailment", "battery power"
UNUSED = math.inf  # in place of a command of power: that control is off
VARS_FIRST = 1  # else a roof in full sun has no room for vars

# Both limits at once leave the battery only that one power. No other control is sure to mean the battery of a hybrid.
BATTERY_RATES = Control(
    124, {"OutWRte": 1, "InWRte": -1}, "StorCtl_Mod", "InOutWRte_RvrtTms", {}, ((124, "WChaMax"),), 3, limits=True
)._replace(or_percent_of=MOST_DISCHARGING)
_VAR_SET = Control(
    704, {"VarSet": 1}, "VarSetEna", "VarSetRvrtTms", {"VarSetMod": 4, "VarSetEnaRvrt": 0}, priority="VarSetPri"
)
CONTROLS = {
    VAR_CONTROL: (
        _VAR_SET,
        *(
            control._replace(percent_of=MOST_INJECTED, or_percent_of=MOST_ABSORBED)
            for control in (
                _VAR_SET._replace(values={"VarSetPct": 1}, setup=_VAR_SET.setup | {"VarSetMod": 1}),
                Control(123, {"VArMaxPct": 1}, "VArPct_Ena", "VArPct_RvrtTms", {"VArPct_Mod": 2}),
            )
        ),
    ),
    LIMIT_CONTROL: (
        Control(
            704, {"WMaxLimPct": 1}, "WMaxLimPctEna", "WMaxLimPctRvrtTms", {"WMaxLimPctEnaRvrt": 0}, MOST_WATTS, 1, True
        ),
        Control(123, {"WMaxLimPct": 1}, "WMaxLim_Ena", "WMaxLimPct_RvrtTms", {}, MOST_WATTS, limits=True),
    ),
    BATTERY_CONTROL: (
        Control(704, {"WSet": 1}, "WSetEna", "WSetRvrtTms", {"WSetMod": 1, "WSetEnaRvrt": 0}),
        Control(704, {"WSetPct": 1}, "WSetEna", "WSetRvrtTms", {"WSetMod": 0, "WSetEnaRvrt": 0}, MOST_WATTS),
        BATTERY_RATES,
    ),
}
