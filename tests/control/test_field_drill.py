"""The drill `cloud-and-step` on 96 hosts, in virtual time."""

from pathlib import Path

from known_faults import assert_kept


def test_the_first_draw_keeps_every_promise(monkeypatch):
    monkeypatch.syspath_prepend(Path(__file__).parents[2] / "benchmarks")
    from field_drill import simulated

    assert_kept(simulated(("cloud", 96, 201)))
