"""What the agreement hands on: once as a tick opens, and once when all claims are in."""

from dataclasses import dataclass

from fairvolt.units import Array


@dataclass(frozen=True)
class Prior:
    """Where the zone stood before this tick's news and claims."""

    ratio: Array  # the common ratio, if nothing changes the plan
    next_ratio: Array  # at the next knot
    at_odds: Array  # no one ratio meets both sides' needs at the limit
    given_up_s: Array  # for how much longer the zone has given up its common ratio
    traded: Array  # the ratio of vars that the low side has asked the high side to give up
    reached: Array  # the ratio that the zone's inverters had reached at the last reading
    lasting: Array  # its mean over the last seconds
    fallen: Array  # its fall in the last tick
    calm_s: Array  # since the ratio last left its plan
    leaping: Array  # the lanes that have just taken another clock, which voids their dates
    correcting: Array  # a lane for each frame whose sender is behind,
    frame_age_ticks: Array  # and that frame's age
    rolled: Array  # the lanes whose plan has moved on to another slot
    lacking: Array | None  # in a crowd: for each frame, the `parts` of its lane's plan that it does not carry


@dataclass(frozen=True)
class Agreed:
    ratio: Array  # the common ratio, to apply now
    lean: Array  # see `plan.choose_ratio`
    crossed: Array  # no one ratio meets both sides' capped needs
    leading: Array  # it has lately claimed the side that the ratio serves
    recharging: Array  # the ratio serves the batteries' charge, and no bus
    active: Array  # some knot has a ratio
    acting: Array  # the plan matters now or very soon
    telling: Array  # the lanes whose plan has changed in this tick,
    urgent: Array  # and for each, whether its present has
    raised: Array | None  # in a crowd: and for each, the `parts` that its own claims have changed
    # The plan itself, to be sent.
    time_s: Array
    levels: Array
    marks: Array | None  # None if no lane has any
    caps: Array | None  # likewise
