import json

import pytest
from rigs.grids.scenario_folders import assert_same

from fairvolt.cli import main
from fairvolt.launch.campaign import FAMILIES
from fairvolt.launch.campaign.dice import Dice
from fairvolt.launch.campaign.draw import draw_case
from fairvolt.launch.campaign.faults import first_move_s
from fairvolt.launch.campaign.traits import Wishes, traits_of


def test_the_brief_family_keeps_to_the_conditions_of_the_promises():
    for seed in range(1, 30):
        world = draw_case(seed, "brief").scenario
        assert world.radio.loss <= 0.2 and world.radio.delay_ms == (20, 400) and not world.radio.burst_s
        assert (world.inverters.swing_error, world.inverters.lag_s) == (1, 0.2)
        assert not {"sensor", "radio"} & {event.kind for event in world.events}
    assert "noisy" in draw_case(2, "brief", wishes=Wishes(("noisy",))).traits


@pytest.mark.parametrize("family", FAMILIES)
def test_the_traits_that_can_be_wished_for_are_those_that_are_drawn(family, monkeypatch):
    if "feeders" in family:
        pytest.importorskip("dss")
    asked, one_of = set(), Dice.one_of
    monkeypatch.setattr(Dice, "one_of", lambda dice, chances: asked.update(chances) or one_of(dice, chances))
    for seed in (1, 3, 5, 7):
        draw_case(seed, family, wishes=Wishes(left_out=("long-range-mesh", "sparse-mesh", "shared-radio")))
    assert sorted(asked) == traits_of(family)


def test_a_forced_trait_is_in_every_seed_and_one_left_out_in_none():
    for seed in range(1, 12):
        traits = draw_case(seed, wishes=Wishes(("one-way-cut", "planned-mesh"), ("churn", "sun-step"))).traits
        assert {"one-way-cut", "planned-mesh"} <= set(traits)
        assert not {"churn", "sun-step", "cut", "long-range-mesh"} & set(traits)


@pytest.mark.parametrize(("trait", "kind"), [("host-dies", "kill"), ("tenth-of-hosts-die", "crash")])
def test_hosts_die_just_before_the_weather_moves_and_nothing_else_changes(trait, kind):
    plain, hit = draw_case(2).scenario, draw_case(2, wishes=Wishes((trait,))).scenario
    (death,) = [event for event in hit.events if event.kind == kind]
    assert 0 <= first_move_s(plain) - death.at_s <= 8 < death.fields["down_s"]
    assert [(e.at_s, e.kind) for e in hit.events if e is not death] == [(e.at_s, e.kind) for e in plain.events]
    assert_same(plain.devices, hit.devices)


@pytest.mark.parametrize(
    ("options", "message"),
    [
        ("--with host-die", "no trait 'host-die'; it has host-dies"),
        ("--without ganged", "the family balanced has no trait 'ganged'"),
        ("--with cut --without cut", "both forced and left out"),
        ("--with cut --with silent-zone", "only one of the traits cut, silent-zone"),
        ("--against missing.jsonl", "missing.jsonl: cannot be read"),
        (f"--against {__file__}", "line 1: not a line that campaign --results writes"),
    ],
)
def test_a_wish_that_cannot_be_met_is_refused(options, message, capsys):
    assert main(["campaign", "2", "--jobs", "1", *options.split()]) == 2
    assert message in capsys.readouterr().err


def test_paired_counts_name_what_was_mended_and_what_is_new(tmp_path, capsys):
    saved, swapped = tmp_path / "saved.jsonl", tmp_path / "swapped.jsonl"
    assert main(["campaign", "2", "--control", "none", "--jobs", "1", "--results", str(saved)]) == 1
    failed = json.loads(saved.read_text())
    kept = failed | {"broken": [], "summary": failed["summary"] | {"promises": {}, "recovery_with_capacity_s": 1}}
    swapped.write_text(f"{json.dumps(kept)}\n{json.dumps(failed | {'seed': 3})}\n")

    def rows(*options):
        capsys.readouterr()
        main(["campaign", *map(str, options)])
        return [" ".join(line.split()) for line in capsys.readouterr().out.splitlines()]

    assert {"1 seeds in both", "voltage: late 1 0 1 0 1.000"} <= set(rows("--compare", saved, swapped))
    table = rows(2, "--control", "none", "--jobs", 1, "--against", swapped)
    assert "broken 0 1 0 1 1.000 2" in table
    assert table[-1] == f"spells that grew most: seed 2 1 to {failed['summary']['recovery_with_capacity_s']:g} s"
