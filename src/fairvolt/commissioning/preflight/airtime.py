"""How much of a shared channel the controllers' frames will ask for, where most radios are in range."""

from dataclasses import dataclass, replace

import numpy as np

from fairvolt.audit.groups import Partition
from fairvolt.audit.plant import Plant
from fairvolt.commissioning.preflight.concern import BUSY_RADIO, Concern
from fairvolt.commissioning.preflight.weather import hardest_moments
from fairvolt.errors import InputError
from fairvolt.scenario.channels import Channel
from fairvolt.scenario.earshot import Earshot, has_radio, with_channel
from fairvolt.scenario.model import Scenario
from fairvolt.scenario.problems import quoted

# From each controller under the default rule, over a run of minutes. journal/shared-channel.md
_CALM_FRAMES_PER_S, _SHOCKED_FRAMES_PER_S = 0.9, 1.4
_USUAL_CHANNEL = "fsk150"
_RATES_KBIT_S = 0.1, 20_000
_MOST_SHARE = 0.3  # past this, radios that cannot hear each other lose more frames to collisions than control allows


@dataclass(frozen=True)
class Airtime:
    channel: Channel
    frame_bytes: int
    frames_per_s: float
    device: str  # the one that has the most radios in range
    radios: int  # itself included

    @property
    def share(self) -> float:
        return self.radios * self.frames_per_s * self.channel.airtime_s(self.frame_bytes) / self.channel.open_share

    def __str__(self) -> str:
        channel = self.channel
        return (
            f"airtime {self.share:.0%} at {quoted(self.device)}: {self.radios} radios within {channel.range_m:,.0f} m, "
            f"each sending {self.frames_per_s:g} frames a second of {self.frame_bytes} + {channel.added_bytes} bytes "
            f"at {channel.kbit_s:g} kbit/s" + f", in {channel.open_share:.0%} of the time" * (channel.open_share < 1)
        )

    def concerns(self) -> list[Concern]:
        if self.share <= _MOST_SHARE:
            return []
        needed_kbit_s = np.ceil(self.channel.kbit_s * self.share / _MOST_SHARE)
        text = f"frames need {self.share:.0%} of the air; for {_MOST_SHARE:.0%} it takes {needed_kbit_s:g} kbit/s"
        return [Concern(BUSY_RADIO, f"device {quoted(self.device)}", text, self.share)]


def airtime(scenario: Scenario, kbit_s: float | None, frame_bytes: int) -> Airtime | None:
    """On the scenario's channel, or at this rate. None if there is neither, or no link."""
    channel = scenario.radio.shared
    if kbit_s is not None:
        if not _RATES_KBIT_S[0] <= kbit_s <= _RATES_KBIT_S[1]:
            raise InputError(
                f"--kbit-s: {kbit_s:g} is outside the limits of {_RATES_KBIT_S[0]} to {_RATES_KBIT_S[1]:,}"
            )
        channel = channel or with_channel(scenario, _USUAL_CHANNEL).radio.shared
        channel = channel and replace(channel, kbit_s=kbit_s)
    if not channel or not len(scenario.links):
        return None
    sends = has_radio(scenario)
    radios = Earshot(scenario, channel).summed(sends) * sends
    frames_per_s = _SHOCKED_FRAMES_PER_S if _has_shock(scenario) else _CALM_FRAMES_PER_S
    return Airtime(channel, frame_bytes, frames_per_s, scenario.devices.name[radios.argmax()], int(radios.max()))


def _has_shock(scenario: Scenario) -> bool:
    customers = Partition(np.where(scenario.buses.watched, 0, -1))
    return any(strain.sudden.any() for strain in hardest_moments(Plant(scenario), customers))
