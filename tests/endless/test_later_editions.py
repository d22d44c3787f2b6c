"""Each edition of a cluster begins a new record, whose audit goes on from the end of the last."""

import shutil
from dataclasses import replace

import pandas as pd
import pytest
from rigs.audits.rolling_runs import RollingRun, endless, states

from fairvolt.audit.check import check
from fairvolt.record import layout, rolling
from fairvolt.record.read import Record
from fairvolt.record.write import finish_record

SEAM_S = 20


def in_two_editions(out, control, sunny_until_s, **options):
    """The sun comes out 7 s before the second. Returns the first one's record."""
    suns = (0, 0.1), (SEAM_S - 7, 1.0), (sunny_until_s, 0.1)
    scenario = endless([{"at_s": at_s, "kind": "solar", "to": to} for at_s, to in suns])
    RollingRun(out, scenario, control, **options).run(SEAM_S).run(2 * SEAM_S)
    shutil.copytree(out, earlier := out / rolling.SHELF / "edition-0.0")
    for folder in (out, earlier):
        for piece in [piece for own in Record(folder).detail.values() for piece in own]:
            if (piece.first_tick < 10 * SEAM_S) == (folder == out):
                piece.remove()
    finish_record(out, complete=False, first_ticks={"0": 10 * SEAM_S})
    return earlier


@pytest.mark.parametrize(("after_s", "state"), [(2, "kept"), (6, "unproven")])
def test_a_spell_that_spans_two_editions_counts_as_one(tmp_path, after_s, state):
    earlier = in_two_editions(tmp_path, "none", SEAM_S + after_s)
    summary = check(tmp_path, 1)
    assert states(summary)["voltage"] == state and summary["recovery_s"] == 7 + after_s
    assert summary["record"]["sound"] and summary["audited_s"] == SEAM_S
    shutil.rmtree(earlier)
    assert states(check(tmp_path, 1))["voltage"] == "unproven"


def test_a_new_edition_may_raise_a_floor_past_a_batterys_charge(tmp_path):
    def spent(block):
        return replace(block, soc=block.soc - 0.01 * (1 + (block.first_tick >= 30 * SEAM_S)))

    run = RollingRun(tmp_path, endless(), "none", SEAM_S, doctor=spent).run(2 * SEAM_S)
    finish_record(tmp_path, complete=False, first_ticks={"0": 10 * SEAM_S})
    devices = pd.read_csv(table := tmp_path / layout.SCENARIO / "devices.csv")
    devices.assign(soc_reserve=devices.soc_max).to_csv(table, index=False)
    assert not check(tmp_path, 1)["promises"]["safety"]["counts"]
    run.run(3 * SEAM_S + 2)
    assert "charge" in check(tmp_path, 1)["promises"]["safety"]["counts"]


def test_a_floor_that_is_passed_between_two_editions_with_the_same_limits_is_a_breach(tmp_path):
    def spent(block):
        return replace(block, soc=block.soc * (block.first_tick < 10 * SEAM_S))

    in_two_editions(tmp_path, "none", SEAM_S, doctor=spent)
    assert "charge" in check(tmp_path, 1)["promises"]["safety"]["counts"]
