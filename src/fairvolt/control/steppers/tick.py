"""One tick of the members' layer, in the order of its kernels."""

from typing import Annotated

import numpy as np

from fairvolt.compiled import (
    Doubles,
    Flags,
    Floats,
    Indices,
    array_of,
    clip,
    compiled,
    inlined,
    kernel,
    maximum,
    minimum,
    tiles,
    where,
    width,
)
from fairvolt.control.command.droop import SILENCE_S
from fairvolt.control.inverter.device import Device
from fairvolt.control.sensing.measured import U32s
from fairvolt.control.sensing.reading import BAND_PU, HIGH, LOW
from fairvolt.control.settings import NOBODY
from fairvolt.control.steppers.envelope import (
    COMING,
    FLAG_PU,
    LEASED,
    NOTHING_PU,
    READ,
    UNIT_PU,
    Envelope,
    in_units,
    is_known,
    raised,
)
from fairvolt.control.steppers.frames import FRAME_VERSION, SectionFrames
from fairvolt.control.steppers.lanes import Radio, Role, Span, Wishes
from fairvolt.control.steppers.reporting import Reporter
from fairvolt.control.steppers.settings import NO_SECTION
from fairvolt.control.steppers.stepping import Section, Stepping
from fairvolt.control.view import LaneView
from fairvolt.signals import Why
from fairvolt.units import STEPPER, TICK_S, Array

_SECTION_SILENCE_S = 6.0  # it may hear other zones well and its own not at all
_ASK_AFTER_S = 0.8
_LONGEST_FLIGHT_S = 600.0

_Bytes = Annotated[Array, array_of(np.uint8)]


@kernel
def show(roles: Role, radios: Radio, envelopes: Envelope, views: LaneView) -> None:
    for lane in range(len(roles)):
        if roles[lane].regulated:
            view = views[roles[lane].radio]
            view.regulator_is_own = radios[view.row].regulator.is_own()
            for side in range(2):
                view.section_strain_pu[side] = envelopes[lane].value_pu[READ + side] + BAND_PU


@kernel
def listen(
    roles: Role,
    spans: Span,
    radios: Radio,
    envelopes: Envelope,
    wishes: Wishes,
    views: LaneView,
    rows: Indices,
    index: Indices,
    frames: SectionFrames,
    lanes: Indices,
    senders: U32s,
    flags: _Bytes,
    flight_s: Doubles,
    behind: Flags,
) -> int:
    """`frames[index[i]]` reached `rows[i]`. Writes the `Arrivals` of those that are for a lane, and counts them."""
    _grow_older(roles, radios, envelopes, wishes, views)
    count = 0
    for delivery, row in enumerate(rows):
        frame = frames[index[delivery]]
        if frame.version == FRAME_VERSION and np.isfinite(frame.stamp_s):
            for lane in spans[row].lanes():
                if roles[lane].section == NO_SECTION - frame.zone:
                    radios[row].clock.hear(frame.stamp_s)
                    lanes[count], senders[count] = lane, index[delivery]  # the frame, until its sender is needed
                    count += 1
                    break
    for i in range(count):
        frame, role = frames[senders[i]], roles[lanes[i]]
        clock, witnessed_pu = radios[role.radio].clock, radios[role.radio].reporter.witnessed_pu
        clock.catch_up()
        flight_s[i], wishes[lanes[i]].unheard_s = clip(clock.time_s - frame.stamp_s, TICK_S, _LONGEST_FLIGHT_S), 0.0
        envelopes[lanes[i]].merge(frame, flight_s[i])
        for side in range(2 if role.inside else 0):
            witnessed_pu[side] = maximum(witnessed_pu[side], np.float32(frame.own[side]) * UNIT_PU)
    for i in range(count):
        frame = frames[senders[i]]
        behind[i], senders[i], flags[i] = envelopes[lanes[i]].is_behind(frame, flight_s[i]), frame.sender, frame.flags
    for i in range(count):
        envelopes[lanes[i]].settle()
    return count


@inlined
def _grow_older(roles: Role, radios: Radio, envelopes: Envelope, wishes: Wishes, views: LaneView) -> None:
    for tile in range(tiles(radios)):
        for i in range(width(radios, tile)):
            radio, now_s = radios[tile, i], views[tile, i].now_s
            radio.passed_s, radio.last_s = where(np.isnan(now_s - radio.last_s), TICK_S, now_s - radio.last_s), now_s
            radio.unstepped_s += radio.passed_s
            radio.clock.read(now_s)
    for lane in range(len(roles)):
        passed_s = radios[roles[lane].radio].passed_s
        wishes[lane].unheard_s += passed_s
        envelopes[lane].grow_older(passed_s)


@kernel
def report(
    roles: Role,
    radios: Radio,
    envelopes: Envelope,
    wishes: Wishes,
    devices: Device,
    views: LaneView,
    ratio: Floats,
    deciding: bool,
) -> None:
    for tile in range(tiles(radios)):
        for i in range(width(radios, tile)):
            radios[tile, i].reporter.read(devices[tile, i], views[tile, i], ratio[radios[tile, i].row])
    if not deciding:
        return
    for row in range(len(radios)):
        radios[row].reporter.report(radios[row].unstepped_s, views[row].sun)
    for lane in range(len(roles)):
        role, held, radio = roles[lane], envelopes[lane], radios[roles[lane].radio]
        if role.regulated:
            radio.regulator.step(radio.unstepped_s, held.is_flagged(LEASED, held.crossing_s), held.crossing_s)
        if role.inside:
            wishes[lane].curious = _offer_reading(role, radio.reporter, held, devices[radio.row].seen.position)


@inlined
def _offer_reading(role: Role, reporter: Reporter, held: Envelope, position: int) -> bool:
    """Says whether it has news that its neighbors have yet to bear out. It then asks to hear them."""
    boost_pu = np.float32(position) * role.boost_pu
    offset_pu = role.offset_pu[LOW] + raised(LOW, boost_pu), role.offset_pu[HIGH] + raised(HIGH, boost_pu)
    if reporter.offering:
        read_pu, unaided_pu = _shifted(reporter.read_pu, offset_pu), _shifted(reporter.unaided_pu, offset_pu)
        held.offer((*read_pu, *unaided_pu, NOTHING_PU, NOTHING_PU, NOTHING_PU, NOTHING_PU))
    low_pu, high_pu = _shifted(reporter.doubted_pu, offset_pu)
    return held.would_tell(READ + LOW, low_pu) | held.would_tell(READ + HIGH, high_pu)


@inlined
def _shifted(pair_pu: Array, offset_pu: tuple[float, float]) -> tuple[float, float]:
    low_pu, high_pu = pair_pu[LOW], pair_pu[HIGH]
    return low_pu + offset_pu[LOW] * is_known(low_pu), high_pu + offset_pu[HIGH] * is_known(high_pu)


@kernel
def regulate(
    roles: Role,
    spans: Span,
    radios: Radio,
    envelopes: Envelope,
    wishes: Wishes,
    steppers: Stepping,
    sections: Section,
    devices: Device,
    views: LaneView,
    deciding: bool,
    hearing: Flags,
    curious: Flags,
    leased: Flags,
    position: Annotated[Array, array_of(np.int8)],
    ratio: Floats,
    why: _Bytes,
) -> None:
    """Writes `hearing` and `curious` for each lane, and the rest for each stepper's row."""
    for lane in range(len(roles)):
        hearing[lane], curious[lane] = views[roles[lane].radio].silent_s <= SILENCE_S, wishes[lane].curious
    for row in range(len(radios)):
        device, radio, span, silent_s = devices[row], radios[row], spans[row], views[row].silent_s
        if device.kind == STEPPER:
            stepper, unheard_s = steppers[span.stepper], np.float32(np.inf)
            for lane in span.lanes():
                unheard_s = minimum(unheard_s, wishes[lane].unheard_s) if roles[lane].own else unheard_s
            able = device.seeing and silent_s <= SILENCE_S and unheard_s <= _SECTION_SILENCE_S
            stepper.outlook.watch(radio.passed_s, able, radio.reporter.reading.v_pu, device.seen)
            if deciding:
                _decide(stepper, sections, span, roles, envelopes, radio, device)
            stepper.leased &= able
            leased[row], position[row], ratio[row] = stepper.leased, stepper.position, 0.0
            why[row] = stepper.why if stepper.leased else Why.FALLBACK.value
            is_lonely = stepper.takes_lease and (silent_s > _ASK_AFTER_S or unheard_s > _SECTION_SILENCE_S / 2)
            for lane in span.lanes():  # they are few, and must not wait for others to end a silence
                hearing[lane], curious[lane] = True, curious[lane] or (is_lonely and roles[lane].own)
        if deciding:
            radio.unstepped_s = 0.0


@compiled
def _decide(
    stepper: Stepping, sections: Section, span: Span, roles: Role, envelopes: Envelope, radio: Radio, device: Device
) -> None:
    outlook, to_section = stepper.outlook, span.first_section - span.first
    outlook.begin_update()
    for lane in span.lanes():
        section, held = sections[lane + to_section].outlook, envelopes[lane]
        for entry in range(COMING):
            if section.is_outdated(outlook, held.value_pu[entry], held.age_s[entry]):
                held.void(entry)
        section.update(outlook, held, radio.unstepped_s)
    stepper.step(sections, span.sections(), radio.clock.time_s, radio.unstepped_s, device.seen)
    for lane in span.lanes():
        own = sections[lane + to_section]
        if roles[lane].heeded:
            coming_pu = own.coming_pu(LOW, stepper.announced), own.coming_pu(HIGH, stepper.announced)
            is_dragging = own.outlook.heeded and not own.outlook.served and outlook.dragged_from_above
            flags_pu = _flag_pu(own.outlook.served & stepper.leased), _flag_pu(is_dragging & stepper.leased)
            envelopes[lane].offer((NOTHING_PU, NOTHING_PU, NOTHING_PU, NOTHING_PU, *coming_pu, *flags_pu))


@inlined
def _flag_pu(is_up: bool) -> float:
    return where(is_up, FLAG_PU, NOTHING_PU)


@kernel
def write(
    roles: Role,
    radios: Radio,
    envelopes: Envelope,
    lanes: Indices,
    flags: Indices,
    frames: SectionFrames,
    rows: Indices,
) -> None:
    for i in range(len(frames)):
        frame, role = frames[i], roles[lanes[i]]
        radio, rows[i] = radios[role.radio], role.radio
        frame.version, frame.sender, frame.to, frame.zone = (
            FRAME_VERSION,
            role.device,
            NOBODY,
            NO_SECTION - role.section,
        )
        frame.flags, frame.stamp_s = flags[i], radio.clock.time_s
        for side in range(2):
            frame.own[side] = in_units(radio.reporter.own_pu[side] if role.inside else NOTHING_PU)
        envelopes[lanes[i]].write(frame)
