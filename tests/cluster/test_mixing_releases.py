"""What lets two releases run side by side in a rolling upgrade.

If this fails, they no longer can: raise `WIRE_VERSION`, or renumber a kind that only hosts and grid processes use, and
say in the changelog that the wire has changed.
Then run this file, which pins the new one. `benchmarks/change_drill.py --earlier` rolls one build into another.
"""

import json
from pathlib import Path

from fairvolt.cluster.grid_process.names import NAME
from fairvolt.cluster.grid_process.pace import PACE
from fairvolt.control.registry.records import DeviceRecord
from fairvolt.control.registry.transport import HostMail, Message, MessageType
from fairvolt.control.rule import FRAME_VERSIONS
from fairvolt.control.rules import DEFAULT_RULE, find_rule
from fairvolt.host.routes import HOST_LETTER, LETTER
from fairvolt.signals import MEASUREMENT
from fairvolt.wire import recall
from fairvolt.wire.answers import ANSWER
from fairvolt.wire.datagram import WIRE_VERSION, Kind
from fairvolt.wire.hearing import UNHEARD
from fairvolt.wire.ledger import HELD, PIECE

RELEASED = Path(__file__).with_name("pinned_wire.json")


def todays_wire():
    rows = {"measurement": MEASUREMENT, "answer": ANSWER, "frame": find_rule(DEFAULT_RULE).frame_type()}
    rows |= {"letter": LETTER, "host letter": HOST_LETTER, "held": HELD, "piece": PIECE, "unheard": UNHEARD}
    rows |= {"name": NAME, "pace": PACE, "recalled": recall.RECALLED, "tally": recall.TALLY}
    rows |= {"witnessed": recall.WITNESSED, "awaited": recall.AWAITED}
    store = Message(MessageType.STORE, 1, 2, 3, 4, 5, 6, body=DeviceRecord(1, 2, 0.5, True, 0.25, (bytes(8),)).encode())
    return {
        "version": WIRE_VERSION,
        "frame versions": FRAME_VERSIONS.start,
        "a copy": HostMail(0, store).encode().hex(),
        **{f"row {name}": str(row.descr) for name, row in rows.items()},
        **{f"{type(kind).__name__} {kind.name}": kind.value for kind in (*Kind, *MessageType, *recall.Source)},
    }


def test_the_wire_only_gains_kinds():
    released, today = json.loads(RELEASED.read_text()), todays_wire()
    assert {name: today.get(name) for name in released} == released


if __name__ == "__main__":
    RELEASED.write_text(json.dumps(todays_wire(), indent=0) + "\n")
