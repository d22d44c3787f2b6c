"""The audit's CPU time on a record, and what each of its shortcuts saves.

python benchmarks/audit_speed.py RECORD
"""

import time
from unittest.mock import patch

import numpy as np
from arguments import arguments

from fairvolt.audit.auditor import Auditor
from fairvolt.audit.fairness.ratios import TOLERANCE, Outputs
from fairvolt.audit.physics.plant import Plant
from fairvolt.audit.stream.stretch import cut
from fairvolt.record.read import Record

WITHOUT = {
    "components searched at every change of a link": (
        "fairvolt.audit.groups.mesh.Mesh._changes_nothing",
        lambda *_: False,
    ),
    "voltage without control solved at every tick": ("fairvolt.audit.physics.wires._straight", lambda *_: False),
}


def audit_ms_per_tick(record):
    spent_s = 0.0
    for region in record.regions():
        auditor = Auditor(region)
        for block in record.blocks(region):
            began_s = time.process_time()
            auditor.feed(block)
            spent_s += time.process_time() - began_s
    return 1000 * spent_s / record.scenario.ticks


def fair_by_search(plant, block):
    """The plain way: try ratios 0.005 apart against every device's output."""
    table = plant.table(block.scale, block.soc, block.sun_kw)
    kw, fits = block.p_kw - block.sun_kw * plant.is_solar, []
    for ratio in np.linspace(-2, 2, 801, dtype=np.float32):
        least, most = (table.power(np.clip(ratio + by, -2, 2)) for by in (-TOLERANCE, TOLERANCE))
        fits.append((least[0] <= kw) & (kw <= most[0]) & (least[1] <= block.q_kvar) & (block.q_kvar <= most[1]))
    return fits


def fairness_ms_per_tick(record, method):
    spent_s = 0.0
    for region in record.regions():
        plant, block = Plant(region), cut(next(record.blocks(region)), 0, 10)
        began_s = time.process_time()
        method(plant, block)
        spent_s += time.process_time() - began_s
    return 1000 * spent_s / 10


def main():
    record = Record(arguments(__doc__, record=...).record)
    print(f"{min(audit_ms_per_tick(record) for _ in range(3)):8.2f} ms a tick: the audit, reading aside (best of 3)")
    for name, (target, stand_in) in WITHOUT.items():
        with patch(target, stand_in):
            print(f"{min(audit_ms_per_tick(record) for _ in range(3)):8.2f} ms a tick: with {name}")
    backward = fairness_ms_per_tick(record, lambda plant, block: Outputs(plant, block, block).exact)
    print(f"{backward:8.2f} ms a tick: ratios alone, by reading the table backward")
    print(f"{fairness_ms_per_tick(record, fair_by_search):8.2f} ms a tick: ratios alone, by search")


if __name__ == "__main__":
    main()
