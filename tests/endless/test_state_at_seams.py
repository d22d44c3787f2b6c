"""Whatever a judge remembers is the same after a seam as without one, unless it is listed here with its reason."""

import numpy as np
from rigs.audits.rolling_runs import endless, evening_with_jobs

from fairvolt.audit.auditor import Auditor
from fairvolt.audit.costs.purchases import Purchases
from fairvolt.commissioning.placement import place
from fairvolt.record.rolling import LEAD_IN_TICKS
from fairvolt.simulation.region_run import RegionRun, VirtualCluster

SEAM_TICK = 2200
MAY_DIFFER = {
    "a sum, of which the part before the seam is taken off": """
        Fairness._group_ticks Fairness._fair_ticks Voltage._out_ticks Costs._radio Costs._least_effort Costs._absent
        RealTime.commands_due RealTime.commands_late RealTime.late_ticks""",
    "of the auditor, not of the run": """
        Auditor._blind_until Orders._first_tick Voltage._began_at Voltage._first_until Groups.tick Fairness._largest""",
    "it matters for less time than a lead-in has": """
        Standing.back_at _Presence.back_at Talk._last_sent Shocks.of_bus Shocks._from Shocks._latest Fairness._clocks
        Excuses._caused_at Excuses._last_away Excuses._by_silence Excuses._joined_at Excuses.is_held Ramps._next_tick
        Safety._last_accepted Answerable._judged_until Answerable._answered_at HeldVerdicts._reserve_needed_at
        Voltage._side Voltage._last_out Voltage._answered ShortSpells._ticks_out ShortSpells._out_at
        ExcuseTime._least ExcuseTime._most Recharges._right_until Purchases.undone_job_kw
        Swings._bare_pu Swings._ring_of Swings._excused_at""",
}


def numbers_in(part, name, seen):
    if isinstance(part, np.ndarray | np.generic | int | float):
        yield name, np.array(part)
    elif id(part) not in seen and type(part).__module__.startswith("fairvolt.audit"):
        seen.add(id(part))
        for key, value in (part._asdict() if isinstance(part, tuple) else vars(part)).items():
            yield from numbers_in(value, f"{type(part).__name__}.{key}", seen)


def left_out(scenario, blocks):
    memory, states = {}, []
    for first_tick in (0, SEAM_TICK - LEAD_IN_TICKS):
        (auditor := Auditor(scenario)).begin_at(first_tick, memory)
        for block in (block for block in blocks if block.first_tick >= first_tick):
            auditor.feed(block)
        auditor.take_over(memory := memory or auditor.memory(), SEAM_TICK)
        states.append(dict(numbers_in(auditor, "", set())))
    (whole, cut), listed = states, set(" ".join(MAY_DIFFER.values()).split())
    differing = (name for name in whole.keys() & cut.keys() if whole[name].tobytes() != cut[name].tobytes())
    return {name for name in differing if not {name, name.partition(".")[0]} & listed}


def test_no_judge_leaves_out_what_it_remembers(monkeypatch):
    names = endless().devices.name
    faults = [
        {"kind": "retire", "devices": [names[1]]},
        {"kind": "capacity", "devices": [names[4]], "scale": 0.5},
        {"kind": "sensor", "devices": [names[6]], "fault": "bias", "pu": 0.03},
        {"kind": "silence", "devices": [names[9]]},
        {"kind": "crash", "devices": [names[2]], "down_s": 400},
        {"kind": "order", "order": "band", "zone": "F01", "band_pu": [0.97, 1.03]},
        {"kind": "order", "order": "reserve", "zone": "F02", "soc": 0.5},
        {"kind": "source", "to": 0.93},
    ]
    scenario, blocks = evening_with_jobs([fault | {"at_s": at_s} for at_s, fault in enumerate(faults, 41)]), []
    RegionRun(scenario, VirtualCluster(scenario, "local", place(scenario, 3), 3), blocks.append).run(SEAM_TICK)
    assert not left_out(scenario, blocks)
    monkeypatch.setattr(Purchases, "lasting", ())
    assert left_out(scenario, blocks) == {"Purchases._gained_soc"}
