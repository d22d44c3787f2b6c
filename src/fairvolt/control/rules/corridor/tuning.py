"""Every number of the rule, with its reason. One set serves all zones. A strain is a distance from 1.0 pu."""

from dataclasses import dataclass


@dataclass(frozen=True)
class Tuning:
    # What a lane aims for
    pressed_pu: float = 0.0497  # here it stops waiting for its zone: just inside the limit, by the meter's noise
    edge_pu: float = 0.049  # aimed for when there is no room for a guard,
    edge_per_swing: float = 0.02  # but that room may cost no more ratio than this
    battery_edges: float = 2.5  # the reserve keeps this many times that room: charge is cheap,
    solar_edges: float = 1.2  # and spilling solar for a bus that is in band is harm
    free_curtailment: float = 0.025  # under the 5% that counts as harm
    spill_credit: float = 0.7  # of the reserve's swing, what is surely curtailment's; half that where the sun is unseen
    guard_pu: float = 0.004  # headroom is spent this far inside the limit, for a drift that has yet to show,
    guard_pu_per_s: float = 0.0003  # and this much further for each second that the zone needs to answer
    drift_guard_share: float = 0.5  # of a forecast drift, how much stands in for that guard
    guard_per_swing: float = 0.35  # the most ratio that a guard may cost
    weak_share: float = 0.22  # of its zone's largest swing: under this a lane is weak, and asks gently
    keep_pu: float = 0.001  # slack smaller than this is kept

    # The timetable
    shortest_period_s: float = 2.0  # so that a narrow zone answers a small step fairly, within its patience
    usual_period_s: float = 5.0  # each knot costs a flood
    slots_per_crossing: float = 4.0  # at most, which leaves the later knots for a radio that slows down
    resend_s: float = 0.6  # even the narrowest zone may lose a frame
    slower_by: float = 1.25  # flights this much longer than allowed for lengthen the horizon
    flight_memory: float = 0.08  # the weight of each flight: about a dozen count

    # The forecast
    window_s: float = 4  # a trend must show in two of these running, so that a step is none
    older_window: float = 2.0  # but in the earlier only by half, so that its onset is seen sooner
    noise_multiple: float = 3.0  # among thousands, some lane's noise looks like a smaller trend
    most_forecast_pu: float = 0.02  # few drifts last longer
    sure_shock_pu: float = 0.014  # more than the promises' 0.01, since margins and other phases add to a move
    spread_share: float = 0.17  # of a crossing: the time constant with which an unplanned change takes effect
    swing_doubt: float = 1.6  # the true swing is taken to be within this factor of the commissioned one,
    shock_swing_doubt: float = 2.2  # and this, where a mistake would reset the zone

    # Planned claims
    release_share: float = 0.56  # of the slack: on the safe side for any likely swing
    spill_release_share: float = 0.48  # less while it spills solar, since there no guard takes up an error
    spare_ratio: float = 0.02  # what a raise has to spare
    unopposed_step: float = 0.25  # a limit that nobody opposes is told this roughly, so that its changes are no news
    fade: float = 0.72  # of a need that nobody renews, what is left one knot later
    lookout_ratio: float = 0.25  # a bus tells what it can bear once the plan comes this near
    first_turn: float = 0.7  # in slots: how long the others leave a renewal to the lane that set the bound,
    turn_per_ratio: float = 8.0  # and how much longer for each unit of ratio that they need less
    leader_turn_share: float = 0.15  # of that wait, for a lane that may have set it
    last_turn: float = 0.7  # in slots: by then such a lane has renewed
    harm_pu: float = 0.004  # a plan that would take its bus this far out is opposed at once
    stale_pu: float = 0.004  # a bound with this much to spare is withdrawn, if it keeps another bus out

    # Claims on the present
    patience_s: float = 8.0  # of the promised 10, less what its own droop will need
    far_out_pu: float = 0.0565  # no step under a shock gets this far from the guard
    settle_s: float = 24.0  # of the 30 after a shock, less a crossing: so long there is no need for patience
    urgent_extra: float = 0.12  # the share that such a claim has to spare, since a second would come late
    droop_share: float = 0.6  # of a pressed lane's own push, how much the zone is taken to be doing too,
    droop_tells_s: float = 5.0  # once that has lasted this long
    overdue_s: float = 0.5  # a bus that stays out this long after droop has had its time
    escalation_s: float = 2.0  # asks, by this much later,
    most_overdue: float = 3.0  # for this multiple of its excess on top,
    far_pu: float = 0.02  # and for all of its own push once that multiple comes to this
    relief_pu: float = 0.02  # slack after a shock that is worth a reset
    relief_calm_s: float = 8.0  # a crossing and a lapse are too short: the zone's last move must have left the history
    reversal_pu: float = 0.065  # a strain that no reset's own effect explains
    reset_release: float = 1.0  # after a reset it lets go of all slack, as it may claim again at once

    # Conflicts
    recruit_after_s: float = 1.5  # out of band and opposed, beyond its own response
    recruit_pu_s: float = 0.012  # how much deeper it asks the others to aim each second,
    recruit_gain: float = 1.5  # plus this multiple of its excess
    recruit_fade_pu_s: float = 0.008  # so that help does not outlast the conflict
    most_recruit_pu: float = 0.14  # past the far limit, so that in the end everyone with room helps
    recruit_slope: float = 0.25  # the depth that a unit of own push gives up, as a share: it damps the helpers

    # Droop and fallback
    droop_delays: float = 1.3  # its time constant, in loop delays, if everyone pushes at once
    unhurried_share: float = 0.4  # of an inverter's lag, what the ramp limit keeps it from hurrying away
    filtered_pu: float = 0.004  # an error under this passes through the reading's filter
    quicken_delays: float = 1.2  # the pace doubles after this many without effect
    droop_floor_pu: float = 0.002  # the least error that quickening works on, so that a move ends
    droop_band_pu: float = 0.0015  # slack at which it lets go briskly
    alone_guard_pu: float = 0.005  # alone it first aims this far inside, for buses that it cannot see,
    alone_lasting_share: float = 0.4  # and then keeps this share of that
    alone_band_pu: float = 0.02  # alone it holds over this much slack, wider than any overshoot, so nothing rings
    alone_settles_s: float = 12.0  # of the 20 that the promise allows
    lapse_s: float = 4.0  # a silence up to this long is bad luck

    # Neighbors
    lead_pu: float = 0.004  # beyond the commissioned lead, for noise and the age of reports
    most_lead_pu: float = 0.03  # no one roof lifts its own voltage further above every neighbor's
    lone_jump_pu: float = 0.008  # a lead that grows by this much at once is doubted,
    suspect_jump_pu: float = 0.02  # and a reading that jumps this far alone stays so until it jumps back,
    lead_drift_pu_s: float = 0.001  # and one that grows no faster than this is not
    report_life_s: float = 6.4  # two of these are longer than an idle heartbeat

    # Regulators
    regulated_guard_pu: float = 0.008  # over one tap, and under the 0.01 that member taps keep by themselves
    most_drag_pu: float = 0.025  # how much further than its own bus one raise may move the zone's far end
    tapped_trend_crossing_s: float = 5.0  # the widest zone with members that believes a trend
    tapped_gain: float = 0.5  # member taps take the other half
    tapped_knots: float = 1  # and have taken over before a claim on the present has faded
    tapped_inset_pu: float = 0.012  # its droop bridges the time until they do, by two taps' worth,
    tapped_inset_s: float = 9.0  # for this long
    tapped_out_s: float = 3.0  # a bus that stays out this long waits for them no more
    fought_far_out_pu: float = 0.0505  # own taps are shocks, so patience buys little there
    most_undone_pu: float = 0.02  # about one band: how far a zone that has given up may still move its far end
    answered_pu: float = 0.037  # the fight is lost after six taps against it
    cloud_share: float = 0.9  # of the last 10 s of sun: less is a cloud
    given_up_s: float = 600.0  # longer than the gaps in broken cloud
    curve_pu: float = 0.025  # where the local curve starts, inside the limit

    # Recharge
    recharge_deadband: float = 0.02  # of capacity
    recharge_gain: float = 25.0  # a gentler one saves nothing, since the vars for each kWh are the same at any ratio
    most_recharge: float = 0.5
    charge_fade_per_s: float = 0.0002  # slow enough for rare renewals, and quick enough to fit a frame
