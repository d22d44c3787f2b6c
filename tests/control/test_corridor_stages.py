"""The corridor's stages run in one order, keep to their own state, and overwrite nothing that they are handed."""

import ast
from dataclasses import is_dataclass
from pathlib import Path

import numpy as np
import pytest
from rigs.runs.zone_runs import needing, play, zone

from fairvolt.compiled import Column, Lane
from fairvolt.control.batch.rows import RowState
from fairvolt.control.rules import corridor
from fairvolt.control.rules.corridor.claim.stage import Claim
from fairvolt.control.rules.corridor.frame import PAYLOAD, News
from fairvolt.launch.campaign.draw import draw_case

ORDER = ["agree.listen", "act.effort"] + [
    f"{stage}.step" for stage in ("sense", "regulators", "need", "claim", "agree", "act", "speak")
]
STAGES = {call.partition(".")[0] for call in ORDER}
FILLED_IN = {  # the values that each file makes
    "frame.py": "news",
    "agree/stage.py": "self.prior self.agreed",
    "sense/stage.py": "self._sensed self._sensed.measured self._sensed.testimony",
    "regulators/stage.py": "self._limits self._limits.heeded",
    "need/stage.py": "self._own",
    "claim/stage.py": "self.claimed",
    "claim/claims.py": "self.claimed",
    "act/stage.py": "self._effort self._conduct self._action self._action.table",
    "speak/stage.py": "self.spoken speech speech[frame]",
}
ROOT = Path(corridor.__file__).parent
SOURCES = {path.relative_to(ROOT).as_posix(): ast.parse(path.read_text()) for path in ROOT.rglob("*.py")}


def contents(value, path=""):
    """The bytes of each array and field within, by its path."""
    if isinstance(value, np.ndarray | Column):
        return {path: value[:].tobytes()}
    if isinstance(value, Lane):
        parts = vars(value).items()
    elif isinstance(value, tuple):
        parts = zip(getattr(value, "_fields", range(len(value))), value, strict=True)
    else:
        assert not (is_dataclass(value) or isinstance(value, RowState | list | dict)), f"{path} would go unwatched"
        parts = ()
    return {key: data for name, part in parts for key, data in contents(part, f"{path}.{name}").items()}


def changes(before, after):
    return [path for path in before if before[path] != after[path]]


class Watched(corridor.RULE):
    def __init__(self, lanes):
        super().__init__(lanes)
        for call in ORDER:
            name, _, method = call.partition(".")
            stage = getattr(self, f"_{name}")
            setattr(stage, method, self.watching(call, getattr(stage, method)))

    def state(self):
        return {path: data for name in STAGES for path, data in contents(getattr(self, f"_{name}"), name).items()}

    def watching(self, call, method):
        own = (call.partition(".")[0], *["agree.draft"] * (call == "claim.step"))

        def watched(*args):
            news = tuple(each for each in args if isinstance(each, News))
            before, value = self.state() | contents(news), method(*args)
            foreign = [path for path in changes(before, self.state() | contents(news)) if not path.startswith(own)]
            assert not foreign, f"{call} changed {foreign}"
            self.handed.append((call, value, contents(value, call)))
            assert self.handed[-1][2], f"nothing that {call} hands on is watched"
            return value

        return watched

    def step(self, view, heard):
        given = view.lanes, heard.lane, heard.index, heard.sent
        self.handed = [("input", given, contents(given, "input"))]
        decision = super().step(view, heard)
        assert [call for call, *_ in self.handed[1:]] == ORDER
        for call, value, then in self.handed:
            overwritten = changes(then, contents(value, call))
            assert not overwritten, f"{overwritten} was overwritten"
        return decision


def test_stages_keep_their_order_and_their_bounds_through_a_spill_a_restart_and_a_reversal():
    world = needing(-1.3, zone(20))
    events = [{"at_s": 4, "kind": "crash", "devices": world.devices.name[::2].tolist(), "down_s": 0.3}]
    events += [{"at_s": 9, "kind": kind, "to": to} for kind, to in (("solar", 0), ("source", 0.95))]
    run = play(world, 14, events, Watched)
    assert run.common.min() < -1 and run.common[-1] > 0


@pytest.mark.parametrize("regulators", ["own", "member"])
def test_they_do_so_beside_regulators(regulators):
    pytest.importorskip("opendssdirect", reason="the extra `opendss` is not installed")
    world = draw_case(5, "feeders", regulators).scenario
    assert play(world, 8, [{"at_s": 3, "kind": "source", "to": 1.1}], Watched).ratio.any()


def test_a_stage_that_overwrites_the_strain_is_caught(monkeypatch):
    step = Claim.step

    def overwriting(stage, view, news, needs, draft):
        needs.voltage.strain_pu = 1
        return step(stage, view, news, needs, draft)

    monkeypatch.setattr(Claim, "step", overwriting)
    with pytest.raises(AssertionError, match="strain_pu"):
        play(zone(10), 2, rule=Watched)


def nodes(kind):
    return [(name, node) for name, tree in SOURCES.items() for node in ast.walk(tree) if isinstance(node, kind)]


def test_nothing_assigns_to_a_part_of_another_object():
    """This covers the branches that no short run takes."""
    foreign = []
    for name, node in nodes(ast.Attribute | ast.Subscript):
        target = node
        while isinstance(target, ast.Subscript):
            target = target.value
        own = ["self", *FILLED_IN.get(name, "").split()]
        is_foreign = isinstance(target, ast.Attribute) and ast.unparse(target.value) not in own
        if is_foreign and isinstance(node.ctx, ast.Store):
            foreign.append(f"{name}: {ast.unparse(node)}")
    assert not foreign


def test_a_stage_imports_only_the_values_of_another():
    crossings = set()
    for name, node in nodes(ast.ImportFrom):
        importer, (stage, _, module) = name.partition("/")[0], node.module.partition("corridor.")[2].partition(".")
        if importer in STAGES and stage in STAGES - {importer} and module not in ("values", "terms"):
            crossings.add((importer, f"{stage}.{module}"))
    assert crossings == {("claim", "agree.draft")}


def files_that_index_by(keys):
    return {name for name, node in nodes(ast.Subscript) if getattr(node.slice, "value", None) in keys}


def test_only_the_regulators_stage_reads_their_settings():
    keys = {"regulated", "behind_regulator", "has_members", "held_strain_pu", "most_absorbed", "vars_backfire"}
    keys |= {"keeps_vars", "taps_leave_room"}
    assert {name.partition("/")[0] for name in files_that_index_by(keys)} == {"regulators"}


def test_only_the_codec_knows_the_frame():
    assert files_that_index_by({field for field, *_ in PAYLOAD}) == {"frame.py"}


def test_the_docs_name_each_mechanism():
    page = (Path(__file__).parents[2] / "docs/corridor.md").read_text()
    mechanisms = [name for name in SOURCES if "/" in name and Path(name).stem not in ("__init__", "stage", "values")]
    assert [name for name in mechanisms if f"`{name}`" not in page] == []
