"""The names of the traits that each family can have, and a user's choice among them."""

from dataclasses import dataclass
from difflib import get_close_matches

from fairvolt.errors import InputError
from fairvolt.launch.campaign import ON_FEEDERS

# What the promises do not assume: worse radios, wrong swings, bad sensors, and slow or noisy inverters.
_BEYOND_THE_BRIEF = """high-loss long-delay fixed-delay radio-storm sparse-mesh bursts low-swing high-swing stuck-sensor
biased-sensor spiking-sensor long-lag slow-ramps noisy"""
_EVERYWHERE = """sun-step cloud patchy-clouds reversals load-step source-step steady full-batteries empty-batteries
full-and-empty-batteries low-loss churn long-range-mesh planned-mesh shared-radio cut one-way-cut flapping-cut
silent-zone clock-off crash pause fleet-changes host-dies tenth-of-hosts-die programs real-meters meter-error"""
_BALANCED = """opposed-branches overload mid-zone big-zone uneven-feeders few-batteries many-batteries blind-branch
sensor-only-branch default-zones"""
RESTORATION = "staged-restoration"
SWITCHINGS = ("transfer", "there-and-back", "section-outage", "back-feed")
SWITCH_REPORTS = ("late-report", "silent-switch", "wrong-report")
_FEEDERS = """no-regulator one-regulator regulators-in-series tap-changer single-phase-regulators ganged open-delta
line-drop cogeneration high-set-point capacitors-by-voltage capacitors-by-kvar fixed-capacitors large-feeder
uneven-phases much-solar"""
_MEMBERS = "regulator-killed regulator-frozen regulator-cut-off"
_HARDWARE = """stepped-meters coarse-meters polled slow-poll dead-time standard-lag mixed-makes trips ceases fading-vars
reversed-vars no-vars bystanders radio-range wrong-lag wrong-noise wrong-hops"""

_AS_BUILT = """hours few-boxes some-boxes all-boxes own-curves capped-spill fsk150 fsk50 wisun150 wrong-phase
most-hosts-die"""


def traits_of(family: str) -> list[str]:
    names = [_EVERYWHERE, _BEYOND_THE_BRIEF, _FEEDERS if family in ON_FEEDERS else _BALANCED]
    names += [_HARDWARE] * ("hardware" in family) + ["wrong-phase"] * (family == "feeders+hardware")
    names += [RESTORATION, *SWITCHINGS, *SWITCH_REPORTS] * (family not in ON_FEEDERS)
    names += [_MEMBERS] * ("feeders" in family) + [_AS_BUILT] * (family == "as-built")
    return sorted(" ".join(names).split())


@dataclass(frozen=True)
class Wishes:
    """Traits that every seed gets where it can, and traits that none gets."""

    forced: tuple[str, ...] = ()
    left_out: tuple[str, ...] = ()

    def within(self, family: str) -> "Wishes":
        """Checked, and with what the family leaves out unless it is forced."""
        known = traits_of(family)
        for name in (*self.forced, *self.left_out):
            if name not in known:
                choices = ", ".join(get_close_matches(name, known) or known)
                raise InputError(f"the family {family} has no trait {name!r}; it has {choices}")
            if name in self.forced and name in self.left_out:
                raise InputError(f"the trait {name} is both forced and left out")
        if RESTORATION in self.forced and (others := {*self.forced} & {*SWITCHINGS, *SWITCH_REPORTS}):
            raise InputError(f"a scenario can have only one of the traits {RESTORATION}, {min(others)}")
        unusual = {"brief": _BEYOND_THE_BRIEF, "as-built": f"{_BEYOND_THE_BRIEF} long-range-mesh shared-radio"}
        beyond = [name for name in unusual.get(family, "").split() if name not in self.forced]
        lacks_switching = {*self.forced} & {*SWITCH_REPORTS} and not {*self.forced} & {*SWITCHINGS}
        return Wishes(self.forced + SWITCHINGS[:1] * bool(lacks_switching), (*self.left_out, *beyond))


AS_DRAWN = Wishes()
