"""Where SunSpec keeps each reading and each control: first in the 700 series, then in the legacy models."""

from typing import NamedTuple

Point = tuple[int, str]  # model and name; in a repeating group the name is like `module.2.DCW`

_INVERTERS = (101, 102, 103, 111, 112, 113)
_METERS = (201, 202, 203, 204, 211, 212, 213, 214)

VOLTAGE = (
    *((701, name) for name in ("LNV", "LLV", "VL1", "VL1L2")),
    *((model, name) for model in _INVERTERS for name in ("PhVphA", "PPVphAB")),
    *((model, name) for model in _METERS for name in ("PhVphA", "PhV", "PPV")),
)
NOMINAL_VOLTAGE = ((702, "VNom"), (121, "VRef"), (702, "VNomRtg"))
WATTS = ((701, "W"), *((model, "W") for model in _INVERTERS))
VARS = ((701, "Var"), *((model, "VAr") for model in _INVERTERS))
AVAILABLE_WATTS = ((122, "WAval"),)
CHARGE_PERCENT = ((713, "SoC"), (124, "ChaState"), (802, "SoC"))
IDENTITY = ("Mn", "Md", "Vr", "SN")  # of model 1

MOST_VA = ((702, "VAMax"), (702, "VAMaxRtg"), (121, "VAMax"), (120, "VARtg"))
MOST_WATTS = ((702, "WMax"), (702, "WMaxRtg"), (121, "WMax"), (120, "WRtg"))
MOST_INJECTED = ((702, "VarMaxInj"), (702, "VarMaxInjRtg"), (121, "VArMaxQ1"), (120, "VArRtgQ1"))
MOST_ABSORBED = ((702, "VarMaxAbs"), (702, "VarMaxAbsRtg"), (121, "VArMaxQ4"), (120, "VArRtgQ4"))
MOST_CHARGING = ((702, "WChaRteMax"), (702, "WChaRteMaxRtg"), (120, "MaxChaRte"), (124, "WChaMax"))
MOST_DISCHARGING = ((702, "WDisChaRteMax"), (702, "WDisChaRteMaxRtg"), (120, "MaxDisChaRte"))

DEVICE_TYPE, SOLAR_AND_STORAGE = (120, "DERTyp"), 82
GRID_CHARGING = (124, "ChaGriSet")
FIXED_POWER_FACTOR = ((704, "PFWInjEna"), (704, "PFWAbsEna"), (123, "OutPFSet_Ena"))


class Control(NamedTuple):
    model: int
    values: dict[str, int]  # the adjacent points that carry the command, with their signs
    enable: str
    timer: str
    setup: dict[str, int]  # these and the timer may be stored in flash, so they are written only when they differ
    percent_of: tuple[Point, ...] = ()  # else in W or var
    enabled: int = 1
    limits: bool = False  # so at 100% it asks for nothing


VAR_CONTROL, LIMIT_CONTROL, BATTERY_CONTROL = "vars", "curtailment", "battery power"

# Both limits at once leave the battery only that one power. No other control is sure to mean the battery of a hybrid.
BATTERY_RATES = Control(
    124, {"OutWRte": 1, "InWRte": -1}, "StorCtl_Mod", "InOutWRte_RvrtTms", {}, ((124, "WChaMax"),), 3, limits=True
)
CONTROLS = {
    VAR_CONTROL: (
        Control(704, {"VarSet": 1}, "VarSetEna", "VarSetRvrtTms", {"VarSetMod": 4, "VarSetEnaRvrt": 0}),
        Control(
            704, {"VarSetPct": 1}, "VarSetEna", "VarSetRvrtTms", {"VarSetMod": 1, "VarSetEnaRvrt": 0}, MOST_INJECTED
        ),
        Control(123, {"VArMaxPct": 1}, "VArPct_Ena", "VArPct_RvrtTms", {"VArPct_Mod": 2}, MOST_INJECTED),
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
