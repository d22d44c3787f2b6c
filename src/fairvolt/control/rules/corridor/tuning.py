"""Every number of the rule, with its reason. One set serves all zones. A strain is a distance from 1.0 pu."""

from dataclasses import dataclass


@dataclass(frozen=True)
class Tuning:
    # What it aims for
    pressed_pu: float = 0.0497
    guard_pu: float = 0.004
    guard_pu_per_s: float = 0.0003
    drift_guard_share: float = 0.5
    turn_by_gap: float = 0.3
    regulated_guard_pu: float = 0.008
    free_curtailment: float = 0.03
    # Timetable
    shortest_period_s: float = 3.0
    usual_period_s: float = 5.0
    slots_per_crossing: float = 4.0
    resend_s: float = 0.6
    slower_by: float = 1.25
    flight_memory: float = 0.08
    # Forecast
    noise_multiple: float = 3.0
    most_forecast_pu: float = 0.02
    # Claims
    spare_ratio: float = 0.02
    keep_pu: float = 0.001
    fade: float = 0.72
    lookout_ratio: float = 0.25
    fair_step: float = 0.035
    urgent_extra: float = 0.12
    droop_share: float = 0.6
    droop_tells_s: float = 5.0
    far_out_pu: float = 0.054
    settle_s: float = 24.0
    # Conflicts
    recruit_after_s: float = 1.5
    recruit_gain: float = 1.5
    most_recruit_pu: float = 0.14
    far_pu: float = 0.02
    recruit_pu_s: float = 0.008
    recruit_fade_pu_s: float = 0.004
    tapped_knots: float = 1
    tap_wait_crossings: float = 1.0
    tapped_inset_s: float = 9.0
    tapped_inset_pu: float = 0.012
    tapped_out_s: float = 3.0
    tapped_gain: float = 0.5
    # Droop and fallback
    droop_floor_pu: float = 0.002
    droop_delays: float = 1.3
    alone_band_pu: float = 0.02
    alone_settles_s: float = 12.0
    lapse_s: float = 4.0
    # Neighbors
    lead_pu: float = 0.004
    most_lead_pu: float = 0.03
    report_life_s: float = 6.4
    # Recharge
    recharge_deadband: float = 0.02
    recharge_gain: float = 25.0
    most_recharge: float = 0.5
    charge_fade_per_s: float = 0.00005
    least_swing_share: float = 0.2
    most_swing_share: float = 2.5
    swing_doubt: float = 0.6
    learning: float = 1.0
    most_evidence: float = 12.0
    turn_per_ratio: float = 6.0
    last_turn: float = 0.7
    release_share: float = 0.9
    reset_release: float = 0.8
    spread_share: float = 0.17
    relief_pu: float = 0.02
    guard_per_swing: float = 0.35
    patience_s: float = 8.0
    quicken_delays: float = 1.2
    droop_band_pu: float = 0.0015
    filtered_pu: float = 0.004
    fought_far_out_pu: float = 0.0505
    stale_pu: float = 0.004
    edge_per_swing: float = 0.02
    harm_pu: float = 0.004
    most_drag_pu: float = 0.025
    edge_pu: float = 0.049
    weak_share: float = 0.35
    most_undone_pu: float = 0.035
    answered_pu: float = 0.037
    shock_undoes_pu: float = 0.024
    given_up_s: float = 600.0
    curve_pu: float = 0.022
    battery_edges: float = 2.5
    solar_edges: float = 1.2
    escalation_s: float = 2.0
    overdue_s: float = 0.5
    most_overdue: float = 3.0
    window_s: float = 4
    recruit_slope: float = 0.25
    older_window: float = 2.0
    sure_shock_pu: float = 0.014
    reversal_pu: float = 0.065
    unhurried_share: float = 0.4
