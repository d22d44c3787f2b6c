"""Which boxes need a new edition of their settings. One new roof moves every box's estimates a little."""

from dataclasses import replace

import numpy as np

from fairvolt.agent.settings import AgentSettings, edition_text

# Of the edition that a box has, so drift adds up until it counts. journal/decisions/settings-that-travel.md
_SHARE, _LEAST = 0.03, 1e-4
# All that comes from the tables, and any setting that is not named here, must be exact.
ESTIMATES = (
    *("swing_pu", "zone_swing_pu", "spill_knee", "others_spill_share", "lasting_spill_pu", "costly_vars"),
    *("margin_pu", "far_end_margin_pu", "ward_margin_pu", "row_margin_pu", "bare_margin_pu", "least_guard_pu"),
    *("own_lift_pu", "ward_sun_pu", "housemate_help_pu", "row_help_pu", "held_strain_pu", "lightest_strain_pu"),
    *("next_phase_pu", "next_phase_sun_pu", "next_phase_vars_pu", "bottleneck_vars_pu", "sway", "outswayed"),
    *("allowance_pu", "lead_pu", "curve_response_s", "peers", "radios_in_range"),
    *("round_s", "beacons_round_s", "beacon_gap_s", "call_gap_s"),
)


def as_needed(new: AgentSettings, old: AgentSettings | None, must_have_roster: bool) -> AgentSettings:
    """`new`, or else that with its earlier edition, if nothing else tells the two apart."""
    if not (old and old.edition.number) or (must_have_roster and new.roster != old.roster):
        return new
    kept = replace(new, controller=new.controller.copy(), edition=old.edition, roster=old.roster)
    if _is_near(old.mesh_size, new.mesh_size):
        kept = replace(kept, mesh_size=old.mesh_size)
    for name in ESTIMATES:
        if _is_near(old.controller[name], new.controller[name]):
            kept.controller[name] = old.controller[name]
    return kept if edition_text(kept) == edition_text(old) else new


def _is_near(old: np.typing.ArrayLike, new: np.typing.ArrayLike) -> bool:
    return np.allclose(old, new, _SHARE, _LEAST, equal_nan=True)
