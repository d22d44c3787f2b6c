"""Is the record true to the scenario? Voltages, outputs and charge are worked out again from the commands."""

import numpy as np

from .recording import before
from .world import TICK_S, ticks


def judge_physics(s, verdicts):
    world = s.world
    error_pu = abs(s.device_pu - s.v_pu)
    verdicts.note_most("voltage_error_pu", float(error_pu[s.listed].max()))
    wrong = ~(error_pu < s.wires.error_pu)
    verdicts.forbid("physics", "voltage follows the wires", s, wrong, s.listed, own=s.device_pu, recorded=s.v_pu)

    if world.is_pilot:
        return

    kw, kvar = s.lagged_kw, np.clip(s.lagged_kvar, -s.own_kvar[-1], s.own_kvar[+1])
    room_kw = np.sqrt(np.maximum(s.kva**2 - kvar**2, 0))
    kw = np.where(s.solar, np.maximum(np.minimum(s.sun_kw + np.minimum(kw, 0), room_kw), 0), kw)
    off_kw = np.maximum(abs(kw * s.connected - s.p_kw), abs(kvar * s.connected - s.q_kvar))
    verdicts.forbid(
        "physics", "output follows the command", s, ~(off_kw <= 10 * s.rounding_kw), s.in_service, off_kw=off_kw
    )

    efficiency, first = world.column("efficiency"), s.listed.argmax(axis=0)
    drawn_kwh = np.cumsum(np.where(s.p_kw > 0, s.p_kw / efficiency, s.p_kw * efficiency), 0, float) * TICK_S / 3600
    drawn = drawn_kwh / np.maximum(world.column("kwh"), 1e-9)
    opening = world.column("soc") if s.tick[0] == 0 else (s.soc + drawn)[first, np.arange(len(first))]
    soc = opening - drawn
    verdicts.forbid(
        "physics", "charge follows the output", s, ~(abs(soc - s.soc) < 1e-6), s.battery & s.listed, own=soc
    )

    for event in world.of_kind("silence"):
        start = ticks(event["at_s"])
        end = min([ticks(heal["at_s"]) for heal in world.of_kind("heal") if heal["at_s"] > event["at_s"]] or [np.inf])
        silenced = ((s.tick > start + 5) & (s.tick < end))[:, None] & world.selected(event)[1]
        steady = s.running & before(s.running) & (s.epoch == before(s.epoch)) & s.accepted
        verdicts.forbid(
            "physics", "the silenced hear nothing", s, s.silent_ticks < before(s.silent_ticks), silenced & steady
        )
