"""How much of a shared channel the controllers' frames will ask for, where most radios are in range."""

from dataclasses import dataclass, replace

import numpy as np

from fairvolt.commissioning.preflight.concern import BUSY_RADIO, Concern
from fairvolt.errors import InputError
from fairvolt.scenario.channels import Channel
from fairvolt.scenario.earshot import Earshot, has_radio, with_channel
from fairvolt.scenario.model import Scenario
from fairvolt.scenario.problems import quoted

FRAMES_PER_S = 1.4  # from each controller; runs of the default rule lie within a factor of two. docs/channel.md
_USUAL_CHANNEL = "fsk150"
_RATES_KBIT_S = 0.1, 20_000
_MOST_SHARE = 0.3  # past this, radios that cannot hear each other lose more frames to collisions than control allows


@dataclass(frozen=True)
class Airtime:
    channel: Channel
    frame_bytes: int
    device: str  # the one that has the most radios in range
    radios: int  # itself included

    @property
    def share(self) -> float:
        return self.radios * FRAMES_PER_S * self.channel.airtime_s(self.frame_bytes) / self.channel.open_share

    def __str__(self) -> str:
        channel = self.channel
        return (
            f"airtime {self.share:.0%} at {quoted(self.device)}: {self.radios} radios within {channel.range_m:,.0f} m, "
            f"each sending {FRAMES_PER_S:g} frames a second of {self.frame_bytes} + {channel.added_bytes} bytes "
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
    return Airtime(channel, frame_bytes, scenario.devices.name[radios.argmax()], int(radios.max()))
