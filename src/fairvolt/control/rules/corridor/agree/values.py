"""What the agreement hands on: once as a tick opens, and once when all claims are in."""

from fairvolt.compiled import F32, F64, Flag, Lane
from fairvolt.control.mesh.airtime import U64
from fairvolt.control.rules.corridor.agree.draft import Draft
from fairvolt.control.sensing.reading import BySide

Settled = Draft  # once all claims are in, to be sent


class Prior(Lane):
    """Where the zone stood before this tick's news and claims."""

    ratio: F32  # the common ratio, if nothing changes the plan
    next_ratio: F32  # at the next knot
    at_odds: Flag  # no one ratio meets both sides' needs at the limit
    given_up_s: F64  # for how much longer the zone has given up its common ratio
    trial: F32  # the trial spill that is in force, or 0: see `claim/trial.py`
    traded: F64  # the ratio of vars that the low side has asked the high side to give up
    reached: F32  # the ratio that the zone's inverters had reached at the last reading
    lasting: F32  # the mean of `reached` over the last seconds
    fallen: F32  # the fall of `reached` in the last tick
    calm_s: F32  # since the ratio last left its plan
    leaping: Flag  # it has just taken another clock, which voids its dates
    rolled: Flag  # its plan has moved on to another slot
    laggard_age_ticks: F64  # the age of the youngest frame whose sender is behind, or infinity
    since_reset_s: BySide  # with this tick's news
    lacking: U64  # if it has unsaid claims: the parts of its plan that no frame of this tick carries. See `Copy.lacks`


class Agreed(Lane):
    ratio: F32  # the common ratio, to apply now
    lean: F32  # see `plan.choose_ratio`
    crossed: Flag  # no one ratio meets both sides' capped needs
    leading: Flag  # it has lately claimed the side that the ratio serves
    recharging: Flag  # the ratio serves the batteries' charge, and no bus
    active: Flag  # some knot has a ratio
    acting: Flag  # the plan matters now or very soon
    telling: Flag  # its plan has changed in this tick
    urgent: Flag  # the change concerns the present
    raised: U64  # if it is telling in a crowd: the parts that its own claims have changed
