"""The shared channels that `[radio] channel` can name. docs/channel.md says which figures are assumptions."""

from dataclasses import dataclass
from typing import TypeVar

from fairvolt.units import TICK_S, Array

Size = TypeVar("Size", float, Array)

_REACH_IN_RANGES = 2.5  # further off, a signal is under the noise
_USUAL_FRAME_BYTES = 99


@dataclass(frozen=True)
class Channel:
    kbit_s: float
    added_bytes: int = 40  # an IEEE 802.15.4 preamble and secured header, with compressed IPv6 and UDP
    range_m: float = 1500.0
    open_s: float = 1.0  # radios may send for this long at the start of each `cycle_s`
    cycle_s: float = 1.0
    slot_s: float = 1.16e-3
    sensing_s: float = 0.128e-3
    turnaround_s: float = 0.3e-3  # from finding the channel clear until others can sense the carrier
    # Before each try, a radio waits for fewer slots than this. A frame that finds the channel busy at all is dropped.
    backoff_slots: tuple[int, ...] = (8, 16, *[32] * 7)
    queue_frames: int = 16

    @property
    def open_share(self) -> float:
        return self.open_s / self.cycle_s

    @property
    def reach_m(self) -> float:
        """How far off a radio still disturbs others."""
        return _REACH_IN_RANGES * self.range_m

    @property
    def idle_delay_ms(self) -> tuple[float, float]:
        """The even spread that has the mean delay of an idle channel. A frame is ready at any time of its tick."""
        least_s = self.airtime_s(_USUAL_FRAME_BYTES) + self.slot_s * self.backoff_slots[0] / 2
        return 1000 * least_s, 1000 * (least_s + TICK_S + self.cycle_s - self.open_s)

    def has_been_open(self, now_s: float) -> bool:
        """In the tick that ends now."""
        return now_s % self.cycle_s < self.open_s + TICK_S

    def airtime_s(self, size_bytes: Size, frames: Size | int = 1) -> Size:
        """Of so many frames, with this size in all."""
        return (size_bytes + frames * float(self.added_bytes)) * 8 / (1000 * self.kbit_s)


CHANNELS = {
    "fsk150": Channel(150),
    "fsk50": Channel(50),
    "halow": Channel(
        300,
        added_bytes=109,
        range_m=1000.0,
        slot_s=52e-6,
        sensing_s=40e-6,
        turnaround_s=52e-6,
        backoff_slots=(16, 32, 64, 128, 256, 512, *[1024] * 10),
    ),
    "wisun150": Channel(150, added_bytes=87, open_s=0.255, cycle_s=1.02),
}
