"""What a controller is told when it is installed."""

from collections.abc import Mapping
from dataclasses import dataclass
from enum import IntEnum
from typing import NamedTuple, Protocol

import numpy as np

from fairvolt.control.batch.rows import taken
from fairvolt.control.facts.fact import Fact, Key
from fairvolt.units import RATIO_LIMIT, V_HIGH_PU, V_LOW_PU, Array

NOBODY = np.uint32(0xFFFFFFFF)
TIMING = ("lag_s", "dead_s", "poll_s")
LIMITS = ("band_pu", "soc_reserve", "soc_target")  # the settings that orders change
USUAL_FRAME_BYTES = 30
DISTRICTS = 16
TELLING_ROOFS = 3
BARE_WARDS = 3
ROW_LENGTH = 8
BOTTLENECKS = 4
VOLT_WATT_POINTS = 20
# A bus further off cannot be told from a lane's own voltage. To overrate a low one [0] costs no sun.
MOST_WARD_MARGIN_PU = (0.06, 0.03)


class Duty(IntEnum):
    """A controller's part in the relief of a bottleneck."""

    RELAYS = 0
    ESTIMATES = 1  # it lies behind one that has no meter
    ESTIMATES_ALONE = 2  # and it is the only box of its zone there
    FOLLOWS_METER = 3
    METERS = 4


SETTINGS = np.dtype(
    [
        ("id", "<u4"),
        ("zone", "<u4"),
        ("mapped_as", "<u4"),  # its id; for one that was installed later, that of the device whose zone it follows
        ("kind", "u1"),
        ("enrolled", "?"),  # at the start
        ("kva", "<f4"),
        ("kw", "<f4"),
        ("kwh", "<f8"),
        ("soc", "<f8"),  # at the start, when the inverter's energy counters are 0
        ("soc_min", "<f8"),
        ("soc_max", "<f8"),
        ("efficiency", "<f8"),
        ("soc_target", "<f8"),  # the charge that a battery returns to; NaN for its starting charge
        ("soc_reserve", "<f8"),  # that its owner keeps
        ("has_job", "?"),  # a battery that follows its owner's program
        ("vars_only", "?"),  # a battery whose owner lends no kW
        ("vars_first", "?"),  # or none until its zone needs the reserve
        ("most_spill", "<f4"),  # the largest share of its sun that a roof's owner gives up; 1 for other kinds
        ("has_own_curve", "?"),  # its inverter follows curves of its own when it is left alone
        # The volt-watt among those, where `most_spill` may allow less: pu, and a share of its kw. The last one repeats.
        ("volt_watt", "<f4", (VOLT_WATT_POINTS, 2)),
        ("volt_watt_response_s", "<f4"),  # in which it makes 90% of a change; 0 for none
        ("most_kvar", "<f4", 2),  # its own limits for injecting and absorbing, beside 0.44 kva
        ("ramp_kw_s", "<f4"),
        ("lag_s", "<f4"),
        ("dead_s", "<f4"),
        ("poll_s", "<f4"),
        ("slowest_s", "<f4", 3),  # the longest of each of those three in its zone
        ("step_pu", "<f4"),
        ("noise_pu", "<f4"),
        ("least_guard_pu", "<f4"),  # by how much its zone's meters and margins may underrate the worst bus
        ("band_pu", "<f4", 2),
        ("swing_pu", "<f4", 4),  # its voltage's rise over each of -2..-1, -1..0, 0..1 and 1..2, in full sun
        # The share of their sun after which its zone's roofs give no more, and what is then left of that first slope.
        ("spill_knee", "<f4", 2),
        ("zone_swing_pu", "<f4"),  # the largest swing over the headroom of any device in its zone
        ("others_spill_share", "<f4"),  # of the first swing, what it owes to other zones that curtail with its own
        ("behind_regulator", "?"),
        ("has_members", "?"),  # its feeder's regulators are members
        # The next two hold while its regulator keeps its own settings. Sides are low [0] and high [1].
        ("held_strain_pu", "<f4", (2, 2)),  # the least strain that the taps leave it, and what full sun adds
        ("most_absorbed", "<f4"),  # the ratio worth spending on its high voltage: 1 if the taps hold it, 0 if a source
        # How far its zone's reserve lowers its own bus, and the highest in its care, once the taps have answered.
        ("lasting_spill_pu", "<f4", 2),
        ("unspilled_share", "<f4"),  # of its high margin: no sun goes for that, since a spill hardly moves that bus
        ("most_for_guard", "<f4"),  # the ratio beyond which its zone's vars lift a high customer of another phase
        ("needs_taps", "?"),  # its zone is too weak to hold a noon, and does less than one step of the taps would
        ("vars_backfire", "?"),  # its fleet's absorption would close capacitors and wind up taps, and not hold the band
        ("taps_leave_room", "?"),  # its regulators' settings keep customers well inside the band with little help
        ("taps_ratchet", "?"),  # its zone spans several regulators, whose bands reach into the guard even in the dark
        ("held_alone", "?"),  # the source holds its high voltage against all that it can do without its zone
        # How far the unmetered buses near it lie below [0] and above [1] it: a constant, and a term for each of its own
        # distance from 1.0 pu that way, the sun, and the headroom and the reserve used against it.
        ("margin_pu", "<f4", (2, 5)),
        ("far_end_margin_pu", "<f4", 5),  # the same for the lowest bus of its zone that no regulator parts from it
        # How much more its own output lifts its bus than that high one: for a kW, a kvar, and those last three terms.
        ("own_lift_pu", "<f4", 5),
        ("own_wires_pu", "<f4", 2),  # its voltage's rise for a kW and a kvar of its own
        ("costly_vars", "<f4", 2),  # the last share of its zone's vars, which costs much of a sun above the second
        # The high strain that the lightest load would give it: a constant, and the last three. Any more is the taps'.
        ("lightest_strain_pu", "<f4", 4),
        ("ward", "<u4", 2),  # the neighbor whose buses it takes into its care while that one is silent
        ("ward_margin_pu", "<f4", (2, 5)),  # the same terms, for the worst of those
        ("ward_lacks_curve", "?"),  # its high ward holds no standby curve
        ("ward_sun_pu", "<f4"),  # what its high ward's own roof adds to that margin, in full sun at its first rating
        ("housemate_help_pu", "<f4", 2),  # if its high ward shares its bus: what that adds to its margin's last terms
        ("ward_row", "<u4", ROW_LENGTH),  # the neighbor that would be the highest if dead, and those on the way to it
        ("row_margin_pu", "<f4", 5),  # that one's high margin while the others run
        # What each of them takes off that margin: with its headroom, with its reserve, and on its standby curve.
        ("row_help_pu", "<f4", (ROW_LENGTH, 3)),
        ("bare_wards", "<u4", BARE_WARDS),  # more high wards, the worst first: roofs that hold no standby curve
        ("bare_margin_pu", "<f4", (BARE_WARDS, 7)),  # the same terms, and what a live housemate adds to the last two
        # For another phase of its service that it pulls down: how far, for a kW and a kvar; its own rise for
        # each pu of that; the fleet's help, over the headroom and the reserve; and that phase's lead on its own.
        ("next_phase_pu", "<f4", 6),
        ("next_phase_roofs", "<u4", TELLING_ROOFS),  # those that move that lead most, of the roofs that it can hear
        # That lead is for the worst sun on each roof. What full sun does to it: on each of those, and on all others.
        ("next_phase_sun_pu", "<f4", TELLING_ROOFS + 1),
        ("next_phase_vars_pu", "<f4", (TELLING_ROOFS, 2)),  # what the vars of each add to that help, and to that lead
        ("next_phase_gap", "<f4", 2),  # that phase with no load, in pu; how much further the lowest customer sags
        # The lines and transformers that it helps to keep inside their ratings: see `control.relief`.
        ("bottleneck", "<u4", BOTTLENECKS),  # their numbers in the feeder, padded with NOBODY
        ("bottleneck_duty", "u1", BOTTLENECKS),
        ("bottleneck_passes_on", "u1", BOTTLENECKS),  # 1 if others need its radio to hear the claims
        ("bottleneck_round_s", "u1", BOTTLENECKS),
        ("bottleneck_flows", "<i2", (BOTTLENECKS, 14)),  # as `Flows.stored`
        ("bottleneck_vars_pu", "<f4", BOTTLENECKS),  # how much of its swing is owed to the vars behind it
        ("metered_kva", "<f4"),  # for a meter: what it shows at 1.0 pu when its element is full
        ("district", "u1", 2),  # the part of its zone's wires where its worst bus lies
        ("sway", "<f4", DISTRICTS),  # how much it moves each district, on a log scale
        ("outswayed", "<f4", DISTRICTS),  # and by how much more any device of its zone does
        ("allowance_pu", "<f4"),  # how far the wires let its voltage stray from its neighbors'
        ("lead_pu", "<f4", 2),  # how much lower [0] and higher [1] than its neighbors it reads on a hard day
        ("regulated", "?"),  # a tap changer on its feeder gives back part of whatever the zone does
        ("hops", "<u2"),  # across its zone
        ("hop_s", "<f4"),  # the radio's usual time for a hop
        ("least_hop_s", "<f4"),  # and its shortest
        ("thinness", "u1"),  # 0 where the mesh is dense, up to 2 at a bridge
        ("beacon", "?"),  # it speaks often while its zone acts, so that its neighbors need not fall back
        ("peers", "<u2"),  # the radios of its zone that it can overhear; 0 without a shared channel
        ("round_s", "<f4"),  # how long that channel takes to carry a frame from every radio in its range
        ("beacons_round_s", "<f4"),  # and from every beacon
        ("beacon_gap_s", "<f4"),  # where that channel opens only now and then: between its frames as a beacon; else 0
        ("sole_link", "?"),  # some neighbor hears nobody else, or only across a gap that few frames cross
        # Its inverter's standby curve, under [0] and over [1] 1.0 pu, as in `signals.CURVE`. All 0 for none.
        ("curve_dead_band_pu", "<f4", 2),
        ("curve_slope_pu", "<f4", 2),
        ("curve_kva_share", "<f4", 2),
        ("curve_response_s", "<f4"),
        ("keeps_vars", "?"),  # behind a regulator: it is known to take that curve, so its vars outlive its controller
        # On a shared channel: how many radios it can hear, and the mean time between the registry's calls by them all.
        ("radios_in_range", "<u4"),
        ("call_gap_s", "<f4"),
    ]
)


def blank_settings(count: int) -> Array:
    """All zero, but for the fields where that would be wrong."""
    settings = np.zeros(count, SETTINGS)
    settings["soc_target"], settings["most_kvar"], settings["band_pu"] = np.nan, np.inf, (V_LOW_PU, V_HIGH_PU)
    settings["most_absorbed"], settings["ward"] = RATIO_LIMIT, NOBODY
    settings["bottleneck"] = settings["next_phase_roofs"] = settings["bare_wards"] = settings["ward_row"] = NOBODY
    settings["lightest_strain_pu"][:, 0] = settings["most_spill"] = settings["lasting_spill_pu"] = 1
    settings["spill_knee"], settings["most_for_guard"] = 1, RATIO_LIMIT
    return settings


def padded(count: int, rows: Array, values: Array) -> Array:
    """A table with the values of each row in ascending order, padded with NOBODY."""
    order = np.lexsort((values, rows))
    rows, values = rows[order].astype(np.intp), values[order]
    place = np.arange(len(rows)) - np.searchsorted(rows, rows)
    table = np.full((count, place.max(initial=-1) + 1), NOBODY)
    table[rows, place] = values
    return table


class Wiring(NamedTuple):
    moved: frozenset[str] = frozenset()  # the switches that are out of their normal state
    idle: frozenset[str] = frozenset()  # the ties among them behind which no inverter is known to be in service


USUAL_WIRING = Wiring()


class WireMap(Protocol):
    """The wires around some zones, from which their controllers work out their settings when switches move."""

    @property
    def zones(self) -> Array: ...
    @property
    def switches(self) -> list[str]: ...
    @property
    def checks(self) -> Array: ...  # of `switch_check.CHECK`
    def __hash__(self) -> int: ...
    def is_closed(self, moved: frozenset[str], switch: str) -> bool: ...
    def zone_of(self, moved: frozenset[str], device: int) -> int | None:
        """None for a device that is not on the map."""

    def have_left(self, moved: frozenset[str], ids: Array, zones: Array) -> Array:
        """Whether each of these devices was commissioned in that zone, and is now dead or in another."""

    def rewired_zones(self, before: frozenset[str], moved: frozenset[str]) -> Array:
        """Those that have, or had, a device which is fed by another path than before."""

    def restored_zones(self, before: frozenset[str], moved: frozenset[str]) -> Array:
        """Those that have a device which was dead before."""

    def could_feed(self, moved: frozenset[str], switch: str) -> set[str]:
        """If one side of that switch is dead: the open switches that would each bring it back."""

    def rises_pu(self, moved: frozenset[str], switch: str, witnesses: list[int]) -> Array:
        """(causes, witnesses): how far above that switch they read if it is closed. NaN if it would be dead."""

    def text(self) -> str: ...
    def report(self, switch: str, closed: bool, version: int) -> Fact | None:
        """None if it has no switch of that name."""

    @property
    def ids(self) -> Array:
        """Of the devices on it."""

    @property
    def all_zones(self) -> Array:
        """Its own, and those that any of its switches concerns."""

    def usual_states(self) -> dict[Key, bytes]: ...

    def moved(self, facts: Mapping[Key, Fact]) -> frozenset[str]:
        """Its switches that these facts put in another state than their normal one.

        No loop stays closed, so a tie's report can stand for that of the switch that opened.
        """

    def wiring(self, facts: Mapping[Key, Fact]) -> Wiring: ...
    def vouchers(self, facts: Mapping[Key, Fact], device: int) -> list[Fact]:
        """What that device has to add to them if its inverter is in service."""

    def only_tie_for(self, facts: Mapping[Key, Fact], device: int) -> str | None:
        """If they leave it dead: the tie that could feed it, unless there are several, or it has opened since."""

    def refitted(self, fleet: "Fleet", moved: frozenset[str], idle: frozenset[str] = frozenset()) -> "Fleet":
        """`fleet` has controllers of its zones, as they were commissioned."""


@dataclass(frozen=True)
class Fleet:
    """A batch of controllers, a row each, in ascending order of id."""

    settings: Array
    neighbors: Array  # (rows, most links) ids of the devices in radio range, ascending, padded with NOBODY
    relays: Array  # (rows, most zones) other zones whose frames it passes on, padded with NOBODY
    regulating: Array | None = None  # where regulators are members: see `steppers.settings`
    maps: tuple[WireMap, ...] = ()  # for the zones that line switches concern

    def __len__(self) -> int:
        return len(self.settings)

    def take(self, rows: Array) -> "Fleet":
        regulating = None if self.regulating is None else taken(self.regulating, rows)
        zones = set(self.settings["zone"][rows].tolist()) if self.maps else set()
        maps = tuple(each for each in self.maps if not zones.isdisjoint(each.zones.tolist()))
        return Fleet(taken(self.settings, rows), self.neighbors[rows], self.relays[rows], regulating, maps)
