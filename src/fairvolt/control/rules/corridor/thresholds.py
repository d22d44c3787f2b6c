"""The thresholds that several stages share."""

EDGE_PU = 0.049  # the strain that is aimed for where there is no room for a guard
LAPSE_S = 4.0  # a silence up to this long is bad luck
SHOCK_PU = 0.0105  # a quick move this large frees a zone from being fair
QUICK_S = 0.5  # a lane whose inverter takes longer to respond is *slow*
SLIDE_POLL_S = 2.5  # a meter that is read less often shows too little of a slide to act on
FREE_SPILL = 0.025  # a spill that is under the 5% that counts as harm
SPILLING = 1.04  # a push that spills nearly those 5%
HELD_PU = 0.005  # as the promises define "held upstream"
LASTING_SPILL_PU = 0.008  # by the model. Less may be no gain at all, since a regulator can rest anywhere in its band
SOLAR_SHARE = 0.7  # the share of the reserve's swing that surely comes from curtailment
LEAST_SWING_SHARE = 0.3  # of the swing, that is surely real: it may be overrated threefold, or the zone an island
SPREAD_SHARE = 0.17  # of a crossing: the time constant with which an unplanned change takes effect
CAP_RENEWAL_S, CAP_OVERDUE_S = 4.0, 2.5  # a cap's holder renews it so often, and is taken for gone so much later
CAP_LEAD_S = 8.0  # a contested cap is dated this far ahead
GIVEN_UP_S = 600.0  # longer than the gaps in broken cloud
TRADE_FADE_PER_S = 0.01
SPILL_NOTICE_TICKS = 20  # from a reset of the high side to the end of its spill
