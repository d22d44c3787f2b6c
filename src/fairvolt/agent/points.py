"""Where SunSpec keeps each reading and each control: first in the 700 series, then in the legacy models."""

from typing import NamedTuple

Point = tuple[int, str]  # model and name

_METERS = (101, 102, 103)

VOLTAGE = ((701, "LNV"), (701, "LLV"), *((model, name) for model in _METERS for name in ("PhVphA", "PPVphAB")))
WATTS = ((701, "W"), *((model, "W") for model in _METERS))
VARS = ((701, "Var"), *((model, "VAr") for model in _METERS))
AVAILABLE_WATTS = ((122, "WAval"),)
CHARGE_PERCENT = ((713, "SoC"), (124, "ChaState"))
IDENTITY = ("Mn", "Md", "Vr", "SN")  # of model 1

_MOST_WATTS = ((702, "WMax"), (702, "WMaxRtg"), (121, "WMax"), (120, "WRtg"))
_MOST_VARS = ((702, "VarMaxInj"), (702, "VarMaxInjRtg"), (121, "VArMaxQ1"), (120, "VArRtgQ1"))


class Control(NamedTuple):
    model: int
    values: dict[str, int]  # the points that carry the command, with their signs
    enable: str
    timer: str
    setup: dict[str, int]  # these and the timer may be stored in flash, so they are written only when they differ
    percent_of: tuple[Point, ...] = ()  # else in W or var
    enabled: int = 1


VAR_CONTROL, LIMIT_CONTROL, BATTERY_CONTROL = "vars", "curtailment", "battery power"

CONTROLS = {
    VAR_CONTROL: (
        Control(704, {"VarSet": 1}, "VarSetEna", "VarSetRvrtTms", {"VarSetMod": 4, "VarSetEnaRvrt": 0}),
        Control(704, {"VarSetPct": 1}, "VarSetEna", "VarSetRvrtTms", {"VarSetMod": 1, "VarSetEnaRvrt": 0}, _MOST_VARS),
        Control(123, {"VArMaxPct": 1}, "VArPct_Ena", "VArPct_RvrtTms", {"VArPct_Mod": 2}, _MOST_VARS),
    ),
    LIMIT_CONTROL: (
        Control(704, {"WMaxLimPct": 1}, "WMaxLimPctEna", "WMaxLimPctRvrtTms", {"WMaxLimPctEnaRvrt": 0}, _MOST_WATTS),
        Control(123, {"WMaxLimPct": 1}, "WMaxLim_Ena", "WMaxLimPct_RvrtTms", {}, _MOST_WATTS),
    ),
    BATTERY_CONTROL: (
        Control(704, {"WSet": 1}, "WSetEna", "WSetRvrtTms", {"WSetMod": 1, "WSetEnaRvrt": 0}),
        Control(704, {"WSetPct": 1}, "WSetEna", "WSetRvrtTms", {"WSetMod": 0, "WSetEnaRvrt": 0}, _MOST_WATTS),
        # Both limits at once leave the battery only that one power.
        Control(124, {"OutWRte": 1, "InWRte": -1}, "StorCtl_Mod", "InOutWRte_RvrtTms", {}, ((124, "WChaMax"),), 3),
    ),
}
