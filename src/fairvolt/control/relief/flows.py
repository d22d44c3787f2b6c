"""What flows through a bottleneck, if all devices behind it have the same sun and the same ratios."""

from dataclasses import dataclass, fields, replace

import numpy as np

from fairvolt.units import KVAR_SHARE, Array

_STEP = 1e-3  # of the stored terms
_CURVE_FROM_PU, _CURVE_SLOPE_PU = 1.02, 0.06  # IEEE 1547's default stands for any curve


@dataclass(frozen=True)
class Flows:
    """The terms of the setting `bottleneck_flows`, as shares of the rating at 1.0 pu."""

    load: Array  # a light one
    load_vars: Array
    roofs: Array  # the full sun of those with a box
    roofs_kva: Array
    most_spill: Array  # their mean, as a share of their sun
    unboxed_roofs: Array
    all_vars: Array
    charging: Array  # the batteries' headroom,
    charging_reserve: Array  # and what lies beyond it
    discharging: Array
    discharging_reserve: Array
    unboxed_curves: Array  # the most vars that own curves absorb
    boxed_curves: Array
    unaided_pu: Array  # the voltage behind it at a noon with no control; 0 on a feeder with no taps or capacitors

    @classmethod
    def of(cls, stored: Array) -> "Flows":
        return cls(*np.moveaxis(stored * _STEP, -1, 0))

    def stored(self) -> Array:
        terms, most = np.stack([getattr(self, each.name) for each in fields(self)], -1), np.iinfo(np.int16).max
        return np.rint(terms / _STEP).clip(-most, most)

    def with_room(self, share: Array) -> "Flows":
        """Its batteries have only that share of their headroom. The rest lies in their reserve, until they are full."""
        reserve = (self.charging_reserve + self.charging * (1 - share)) * (share > 0)
        return replace(self, charging=self.charging * share, charging_reserve=reserve)

    def fed(self, sun: Array, v_pu: Array, kw_ratio: Array, vars_ratio: Array) -> Array:
        """Toward the source: kW, and kvar as the imaginary part."""
        head, reserve = kw_ratio.clip(-1, 1), kw_ratio - kw_ratio.clip(-1, 1)
        unspilled = sun * self.roofs * (1 - (-reserve).clip(0, self.most_spill))
        kw = np.minimum(unspilled, self.roofs_kva * np.sqrt(1 - (KVAR_SHARE * vars_ratio) ** 2))
        kw += head * np.where(head < 0, self.charging, self.discharging) + sun * self.unboxed_roofs - self.load
        kw += reserve * np.where(head < 0, self.charging_reserve, self.discharging_reserve)
        return kw + 1j * (vars_ratio * self.all_vars - self.load_vars - _on_curve(v_pu) * self.unboxed_curves)

    def unaided_loading(self, sun: Array, v_pu: Array, unaided_pu: Array) -> Array:
        """The loading with no control, at the higher voltage.

        Curves count at the lower voltage, so that this errs low.
        """
        return abs(self.fed(sun, v_pu, 0 * sun, 0 * sun) - 1j * _on_curve(v_pu) * self.boxed_curves) / unaided_pu


def _on_curve(v_pu: Array) -> Array:
    return ((v_pu - _CURVE_FROM_PU) / _CURVE_SLOPE_PU).clip(0, 1)
