"""How much of a shared channel the default rule's frames will ask for at the worst place, over a run of minutes."""

from dataclasses import dataclass, replace
from typing import NamedTuple

import numpy as np

from fairvolt.audit.groups.grouping import Partition
from fairvolt.audit.physics.plant import Plant
from fairvolt.commissioning.backbones import survey_channel
from fairvolt.commissioning.preflight.concern import BUSY_RADIO, Concern
from fairvolt.commissioning.preflight.relief_letters import letters_per_s
from fairvolt.commissioning.preflight.weather import Moment, hardest_moments, moments_of
from fairvolt.control.command.droop import SILENCE_S
from fairvolt.control.frames import MAIL_HEADER_BYTES
from fairvolt.control.mesh.airtime import is_crowded
from fairvolt.control.mesh.beacons import beacon_frames_per_s
from fairvolt.control.relief.letters import BODY_BYTES
from fairvolt.control.settings import blank_settings
from fairvolt.control.steppers.sending import as_zones
from fairvolt.control.steppers.settings import NO_SECTION
from fairvolt.errors import InputError
from fairvolt.scenario.channels import Channel
from fairvolt.scenario.earshot import Earshot, has_radio, with_channel
from fairvolt.scenario.links import graph
from fairvolt.scenario.members import stepper_rows
from fairvolt.scenario.model import Scenario
from fairvolt.scenario.problems import quoted
from fairvolt.units import Array


class _Talk(NamedTuple):
    """As measured. journal/decisions/shared-channel.md"""

    frame_bytes: int
    uncrowded_per_s: float
    beacon_per_s: float  # in a crowd, before it slows down
    others_load: float  # of all the rest of a crowd together


_CALM, _SHOCKED, _SECTIONS = _Talk(21, 0.3, 0.8, 0.025), _Talk(23, 0.5, 1.15, 0.045), _Talk(50, 0.3, 0.7, 0.03)
_MOST_OTHERS_PER_S = 0.2
# In a deep sag, radios keep calling their wards. journal/bugs/airtime-beside-taps.md
_CALLING_LOAD, _MOST_CALLS_PER_S = 0.13, 0.4
_PART_RATIO, _NEAR_EDGE_PU, _MOMENTS = 0.5, 0.02, 8
_USUAL_CHANNEL = "fsk150"
_RATES_KBIT_S = 0.1, 20_000
_COLLIDING_SHARE = 0.1
_MOST_SHARE = 0.5  # past this, radios that cannot hear each other lose more frames to collisions than control allows


@dataclass(frozen=True)
class Airtime:
    channel: Channel
    share: float
    device: str  # at the worst place
    radios: int  # in its range, itself included

    def __str__(self) -> str:
        channel = self.channel
        return (
            f"airtime {self.share:.0%} at {quoted(self.device)}: {self.radios} radios within {channel.range_m:,.0f} m "
            f"share {channel.kbit_s:g} kbit/s" + f", in {channel.open_share:.0%} of the time" * (channel.open_share < 1)
        )

    def concerns(self) -> list[Concern]:
        if self.share > _MOST_SHARE:
            text = f"frames need {self.share:.0%} of the air, and past {_MOST_SHARE:.0%} most collide"
        elif self.share > _COLLIDING_SHARE and self.channel.cycle_s - self.channel.open_s > SILENCE_S / 3:
            text = (
                f"radios may send only every {self.channel.cycle_s:g} s, so one that hears only collisions "
                "twice running falls back, and its zone is briefly unfair"
            )
        else:
            return []
        return [Concern(BUSY_RADIO, f"device {quoted(self.device)}", f"{text}; use a faster radio", self.share)]


def airtime(scenario: Scenario, kbit_s: float | None = None) -> Airtime | None:
    """On the scenario's channel, or at this rate. None if there is neither, or no link."""
    if kbit_s is not None:
        if not _RATES_KBIT_S[0] <= kbit_s <= _RATES_KBIT_S[1]:
            raise InputError(
                f"--kbit-s: {kbit_s:g} is outside the limits of {_RATES_KBIT_S[0]} to {_RATES_KBIT_S[1]:,}"
            )
        scenario = with_channel(scenario, scenario.radio.channel or _USUAL_CHANNEL)
    if not (channel := scenario.radio.shared) or not len(scenario.links):
        return None
    channel, plant = replace(channel, kbit_s=kbit_s or channel.kbit_s), Plant(scenario)
    settings, sends, earshot = _surveyed(scenario, channel), has_radio(scenario), Earshot(scenario, channel)
    # Own regulators keep a zone at work in any weather. journal/bugs/airtime-beside-taps.md
    has_own_taps = len(plant.network.steppers) > len(stepper_rows(scenario))
    talk = _SHOCKED if has_own_taps or _has_shock(plant) else _CALM
    ticks = np.unique((2 * np.arange(_MOMENTS) + 1) * scenario.ticks // (2 * _MOMENTS)).tolist()
    moments = moments_of(plant, ticks)
    rule_per_s = _frames_per_s(settings, talk, _time_in_a_deep_sag(plant, moments)) * sends
    sections_per_s, relief_per_s = _section_frames_per_s(plant, settings), letters_per_s(plant, moments)
    bytes_per_s = rule_per_s * talk.frame_bytes + sections_per_s * _SECTIONS.frame_bytes
    bytes_per_s += relief_per_s * (MAIL_HEADER_BYTES + BODY_BYTES)
    worst = (load := earshot.asked_s(bytes_per_s, rule_per_s + sections_per_s + relief_per_s) * sends).argmax()
    return Airtime(channel, float(load[worst]), scenario.devices.name[worst], int(earshot.summed(sends)[worst]))


def _surveyed(scenario: Scenario, channel: Channel) -> Array:
    """Without the few radios that relay for another zone."""
    zone, (a, b) = scenario.devices.zone, scenario.links.T
    settings, listed = blank_settings(len(zone)), graph(scenario.links[zone[a] == zone[b]], len(zone))
    survey_channel(scenario, channel, settings, listed, np.arange(len(zone)), zone)
    return settings


def _frames_per_s(settings: Array, talk: _Talk, calling_share: Array | float = 0.0) -> Array:
    others_per_s = 1 / np.maximum(settings["round_s"] / talk.others_load, 1 / _MOST_OTHERS_PER_S)
    calls_per_s = 1 / np.maximum(settings["round_s"] / _CALLING_LOAD, 1 / _MOST_CALLS_PER_S)
    others_per_s += calling_share * (calls_per_s - others_per_s)
    crowded_per_s = np.where(settings["beacon"], talk.beacon_per_s * beacon_frames_per_s(settings), others_per_s)
    return np.where(is_crowded(settings), crowded_per_s, talk.uncrowded_per_s)


def _time_in_a_deep_sag(plant: Plant, moments: list[Moment]) -> Array:
    """The share of the run in which each device is near the band's lower edge, though all of them help."""
    v_pu = [moment.voltages(_PART_RATIO)[plant.scenario.devices.bus] for moment in moments]
    return np.mean(np.array(v_pu) < plant.low_pu + _NEAR_EDGE_PU, axis=0)


def _section_frames_per_s(plant: Plant, settings: Array) -> Array | float:
    if not len(stepper_rows(plant.scenario)):
        return 0.0
    from fairvolt.commissioning.sections import commission_sections  # loads the compiled power flow

    if (regulating := commission_sections(plant.scenario, plant.network)) is None:
        return 0.0
    row, slot = np.nonzero(regulating["lanes"]["section"] != NO_SECTION)
    lanes = as_zones(settings[row], regulating["lanes"][row, slot])
    return np.bincount(row, _frames_per_s(lanes, _SECTIONS), len(settings))


def _has_shock(plant: Plant) -> bool:
    customers = Partition(np.where(plant.scenario.buses.watched, 0, -1))
    return any(strain.sudden.any() for strain in hardest_moments(plant, customers))
