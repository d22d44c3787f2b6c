"""What an inverter's registers mean, by the SunSpec models."""

from typing import NamedTuple

from .street import VAR_SHARE


class Control(NamedTuple):
    name: str
    values: tuple
    enable: str
    timer: str


CONTROLS = [
    Control("var", ("VarSet",), "VarSetEna", "VarSetRvrtTms"),
    Control("limit", ("WMaxLimPct",), "WMaxLimPctEna", "WMaxLimPctRvrtTms"),
    Control("battery", ("WSet",), "WSetEna", "WSetRvrtTms"),
    Control("var", ("VArMaxPct",), "VArPct_Ena", "VArPct_RvrtTms"),
    Control("limit", ("WMaxLimPct",), "WMaxLim_Ena", "WMaxLimPct_RvrtTms"),
    Control("battery", ("OutWRte", "InWRte"), "StorCtl_Mod", "InOutWRte_RvrtTms"),
]


class Command(NamedTuple):
    control: Control
    amount: float  # kW or kvar; injecting is positive
    write: dict


def amount_of(control, registers, home):
    first, *rest = (registers[point] for point in control.values)
    if control.values[0] in ("VarSet", "WSet"):
        return first / 1000
    percent = min(max(0, -rest[0]), first) if rest else first  # a battery idles, as far as its two rates let it
    if control.name == "limit" and registers.get("WMax"):
        return percent / 100 * registers["WMax"] / 1000
    return percent / 100 * home.nameplate * (VAR_SHARE * home.kva if control.name == "var" else home.kw)


def commands_in(writes, home):
    """The writes that leave a value in force: of the value or its whole while it is enabled, or of its enable."""
    return [
        Command(control, amount_of(control, write["after"], home), write)
        for write in writes
        for control in CONTROLS
        if write["taken"]
        and write["after"].get(control.enable)
        and {*control.values, control.enable, *["WMax"] * (control.name == "limit")} & {*write["points"]}
    ]


def share_of_rating(name, amount, home):
    return abs(amount) / (VAR_SHARE * home.kva if name == "var" else home.kw)
