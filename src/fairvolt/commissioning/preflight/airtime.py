"""How much of the air the controllers' frames take, at a stated bit rate."""

from dataclasses import dataclass

import numpy as np

from fairvolt.commissioning.preflight.concern import BUSY_RADIO, Concern
from fairvolt.errors import InputError
from fairvolt.scenario.model import Scenario
from fairvolt.scenario.problems import quoted

FRAMES_PER_S = 2.0  # from each controller of a zone that is at work
HEADER_BYTES = 40  # an IEEE 802.15.4 preamble and secured header, with compressed IPv6 and UDP
_RATES_KBIT_S = 0.1, 20_000
_MOST_SHARE = 0.3  # past this, radios that cannot hear each other lose more frames to collisions than control allows


@dataclass(frozen=True)
class Airtime:
    kbit_s: float
    frame_bytes: int
    device: str  # the one that has the most radios in range
    radios: int  # itself included

    @property
    def frame_s(self) -> float:
        return 8 * (self.frame_bytes + HEADER_BYTES) / (1000 * self.kbit_s)

    @property
    def share(self) -> float:
        return self.radios * FRAMES_PER_S * self.frame_s

    def __str__(self) -> str:
        return (
            f"airtime {self.share:.0%} at {quoted(self.device)}: {self.radios} radios, each sending {FRAMES_PER_S:g} "
            f"frames a second of {self.frame_bytes} + {HEADER_BYTES} bytes at {self.kbit_s:g} kbit/s"
        )

    def concerns(self) -> list[Concern]:
        if self.share <= _MOST_SHARE:
            return []
        needed_kbit_s = np.ceil(self.kbit_s * self.share / _MOST_SHARE)
        text = f"frames need {self.share:.0%} of the air; for {_MOST_SHARE:.0%} it takes {needed_kbit_s:g} kbit/s"
        return [Concern(BUSY_RADIO, f"device {quoted(self.device)}", text, self.share)]


def airtime(scenario: Scenario, kbit_s: float, frame_bytes: int) -> Airtime | None:
    """At the busiest place; None if there are no links."""
    if not _RATES_KBIT_S[0] <= kbit_s <= _RATES_KBIT_S[1]:
        raise InputError(f"--kbit-s: {kbit_s:g} is outside the limits of {_RATES_KBIT_S[0]} to {_RATES_KBIT_S[1]:,}")
    if not len(scenario.links):
        return None
    links = np.bincount(scenario.links.ravel())
    return Airtime(kbit_s, frame_bytes, scenario.devices.name[links.argmax()], int(links.max()) + 1)
