"""How fast a box may relay, and whether it should, by the air that it shares."""

from typing import NamedTuple

import numpy as np

from fairvolt.units import TICK_S

_RADIO_BYTES, _LINK_BYTES = 40, 30  # added to each packet
_BACKBONE_IN_RANGE = 8


class Pace(NamedTuple):
    byte_s: float = 0.0  # of the shared channel's open time; 0 where links share none
    hop_s: float = 1.5 * TICK_S
    radios: int = 1  # in its range
    is_backbone: bool = True  # one of the radios that join all the others
    spare_tellers: float = 1.0  # in each range, drawn by lot, for those of the backbone that are dead or not installed

    @classmethod
    def of(cls, own: np.void, radios_heard: int) -> "Pace":
        """From a controller's settings, which may be for many more boxes than are installed."""
        from fairvolt.control.mesh.airtime import CROWDED_S  # these load the compiler, and the office needs none
        from fairvolt.control.settings import USUAL_FRAME_BYTES

        surveyed = max(int(own["radios_in_range"]), 1)
        radios, frame_s = min(radios_heard + 1, surveyed), float(own["round_s"]) / surveyed
        is_backbone = bool(own["beacon"] or own["thinness"] or radios * frame_s <= CROWDED_S)
        byte_s, hop_s = frame_s / (USUAL_FRAME_BYTES + _RADIO_BYTES), max(float(own["hop_s"]), 1.3 * TICK_S)
        return cls(byte_s, hop_s, radios, is_backbone, max(_BACKBONE_IN_RANGE * (1 - radios / surveyed), 1))

    def airtime_s(self, size_bytes: int) -> float:
        return (size_bytes + _RADIO_BYTES + _LINK_BYTES) * self.byte_s
