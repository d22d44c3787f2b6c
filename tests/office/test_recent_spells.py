"""A box tells of a spell that has ended to each entry box that asks, and not only to the first."""

from types import SimpleNamespace
from unittest.mock import MagicMock

from fairvolt.agent import mesh_summary
from fairvolt.host.mesh_figures import figures_in


def test_a_gateway_s_rounds_take_no_spell_from_prometheus(monkeypatch):
    monkeypatch.setattr(mesh_summary, "PairKey", lambda *_: SimpleNamespace(voucher=int))
    spells, relay, told = {10: 30, 100: 12}, MagicMock(), {}
    summary = mesh_summary.MeshSummary(MagicMock(id=1), relay, None, lambda: own)
    for now_s in range(300):
        own = {"zone": 0, "spell_seconds": spells.get(now_s, 0)}
        summary.note(now_s, 0)
        summary.answer(now_s, b"F", b"")
        told[now_s] = figures_in(relay.answer.call_args.args[2].subtotals[0])["recent_spell_seconds"]
    assert [told[at_s] for at_s in (5, 99, 200, 299)] == [0, 30, 12, 0]
