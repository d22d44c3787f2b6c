"""The part of a shared channel that is set aside for the registry's mail."""

import numpy as np

from fairvolt.scenario.earshot import Earshot, has_radio
from fairvolt.scenario.model import Scenario
from fairvolt.units import Array

_AIR_SHARE = 0.25  # if every neighbor answered every call
_CALL_BYTES, _ANSWER_BYTES = 70, 50


def commission_mail(scenario: Scenario, settings: Array) -> None:
    if not (channel := scenario.radio.shared):
        return
    earshot, sends = Earshot(scenario, channel), has_radio(scenario)
    settings["radios_in_range"] = crowd = earshot.summed(sends).clip(1)
    answers = earshot.summed(np.bincount(scenario.links.ravel(), minlength=len(sends))) / crowd
    call_s = channel.airtime_s(_CALL_BYTES + answers * _ANSWER_BYTES, 1 + answers)
    settings["call_gap_s"] = call_s / (_AIR_SHARE * channel.open_share)
