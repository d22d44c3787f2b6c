"""The unit of a load, from the name of its column or from a cell."""

import re
from typing import NamedTuple

_UNIT = re.compile(
    r"(?P<size>k(ilo_?)?|m(ega_?)?|(?<![a-z])g(iga_?)?|(?<![a-z])(?=wh|watt|w[)\]]|va[)\]]))(?P<kind>w(att)?|va)"
    r"(?P<energy>[_./*·]?h(r|our)?)?s?(?P<rate>/h(r|our)?)?(?![a-z])"
)
_KW = {"": 1e-3, "k": 1.0, "m": 1e3, "g": 1e6}
_LEVEL = re.compile("(low|medium|high)_voltage")
_NO_LOAD = re.compile(r"[km]var|(?<![a-z])(var[sh]?|reactive|volts?|voltage|price|cost|temperature)(?![a-z])|^kv$")


class Unit(NamedTuple):
    name: str
    kw: float  # or kWh, or the same in kVA
    is_apparent: bool
    is_energy: bool


def unit_in(text: str) -> Unit | None:
    """A lone W or VA counts only in brackets, since it may name a phase or a place."""
    if not (found := max(_UNIT.finditer(text.lower()), key=lambda each: each[0][0] in "km", default=None)):
        return None
    size, is_apparent, is_energy = found["size"][:1], found["kind"] == "va", bool(found["energy"] and not found["rate"])
    name = (size if size == "k" else size.upper()) + ("VA" if is_apparent else "W") + "h" * is_energy
    return Unit(name, _KW[size], is_apparent, is_energy)


def is_no_load(column: str) -> bool:
    """Whether it names something else that a meter's export has."""
    return _NO_LOAD.search(_LEVEL.sub("", column)) is not None and not unit_in(column)
