"""What a feeder must stay within to host a fleet, and how a trial went past that."""

from dataclasses import dataclass

from fairvolt.audit.groups.grouping import DEADLINE_TICKS
from fairvolt.errors import InputError
from fairvolt.units import TICKS_PER_S

VOLTAGE, SETTLING, CURTAILMENT, LOADING = "voltage", "settling", "curtailment", "loading"
LONGEST_SPELL_S = DEADLINE_TICKS / TICKS_PER_S
TIME_OUT_WINDOW_S = 600
_PEAK_ABOVE_BAND_PU = 0.05  # 1.10 pu with the usual band, where IEEE 1547's first overvoltage stage lies


@dataclass(frozen=True)
class Limits:
    """Beside these, no customer may stay outside the scenario's band for over 10 s, and the feeder must settle."""

    curtailed: float = 0.02  # share of all the sun's energy, trips included
    loading: float = 1.0  # multiple of each line's and transformer's normal rating
    customer_loss: float | None = None  # the same share for any one inverter; None for five times `curtailed`
    time_out_s: float = 30.0  # in any ten minutes, the seconds in which some customer is out of band
    peak_pu: float | None = None  # None for 0.05 above the band

    def __post_init__(self) -> None:
        for name, share in (("curtailed", self.curtailed), ("customer_loss", self.customer_loss or 0)):
            if not 0 <= share < 1:
                raise InputError(f"{name}: {share:g} is not a share under 1; for 2%, write 0.02")
        if not 0 < self.loading <= 10:
            raise InputError(f"loading: {self.loading:g} is not a multiple of the rating up to 10; for 120%, write 1.2")
        if not 0 <= self.time_out_s <= TIME_OUT_WINDOW_S:
            raise InputError(f"time_out_s: {self.time_out_s:g} is not from 0 to {TIME_OUT_WINDOW_S} s")
        if self.peak_pu is not None and not 1 <= self.peak_pu <= 2:
            raise InputError(f"peak_pu: {self.peak_pu:g} is not from 1 to 2 pu; for 132 V on 120, write 1.1")

    @property
    def most_customer_loss(self) -> float:
        return min(5 * self.curtailed, 1) if self.customer_loss is None else self.customer_loss

    def highest_pu(self, band_pu: tuple[float, float]) -> float:
        return self.peak_pu or band_pu[1] + _PEAK_ABOVE_BAND_PU


@dataclass(frozen=True)
class Limit:
    """One that a trial went past."""

    kind: str
    where: str
