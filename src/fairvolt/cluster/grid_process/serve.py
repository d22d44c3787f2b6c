"""Runs one grid process, through any handovers."""

from collections.abc import Callable
from pathlib import Path

from fairvolt.cluster.grid_process.head_start import HeadStart
from fairvolt.cluster.grid_process.main import GridProcess
from fairvolt.cluster.grid_process.onlooker import Onlooker
from fairvolt.cluster.grid_process.record import ledger_path
from fairvolt.cluster.grid_process.shelving import stage_in, stage_of
from fairvolt.host.changeover import Changeover
from fairvolt.host.handover_end import recalling_the_end
from fairvolt.host.last_save import remove_idle_notes
from fairvolt.host.placements import placements_of, shows_handover
from fairvolt.wire import last_edition
from fairvolt.wire.folder import ClusterFolder
from fairvolt.wire.taken_up import TakenUp

_HANDOVER_WAIT_S = 2.0  # nobody commands meanwhile, so a host that has died in it must not hold up the rest


def _follow_the_record(changeover: Changeover, out: Path) -> None:
    """On old or empty data it would end the record before it heard of the handover. So it asks its hosts first."""
    folder, following = changeover.folder, changeover.folder.following()
    if following and stage_in(out, (plan := following.plan())["cluster"]) == stage_of(plan):
        (before, _), (after, _), later = folder.in_own_cell(), following.in_own_cell(), plan["placement"]
        if max(folder.plan()["placement"], (own := TakenUp.read(changeover.data)).placement) < later:
            words = dict(placements_of(before | after, changeover.access(), plan))
            if shows_handover(words, later, before.keys(), after.keys(), own.runs_in(plan["edition"])):
                changeover.generations.latest_placement = later


def serve_grid(
    changeover: Changeover,
    new_process: Callable[[ClusterFolder, HeadStart], GridProcess],
    out: Path,
    wait_s: float | None,
) -> tuple[GridProcess, int]:
    """Returns its last start, and that start's exit code."""

    def migrate(data: Path) -> None:
        """The tables now have every installation, and other hosts vote on the next."""
        ledger_path(data, out).unlink(missing_ok=True)

    remove_idle_notes()
    last_edition.settle(changeover.folder.path)
    _follow_the_record(changeover, out)
    onlooker, head_start = Onlooker(changeover, out), HeadStart()
    while True:
        placed = onlooker.folder_for(changeover.begin(migrate))
        with changeover.starting():
            process = new_process(placed, head_start)
        changeover.note_edition()
        process.take_part_in(changeover)
        with recalling_the_end(changeover, placed), onlooker.watching(placed, process.plays_operator):
            code = process.serve(changeover, wait_s)
        if not changeover.goes_on:
            head_start.close()
            return process, code
        wait_s = _HANDOVER_WAIT_S if wait_s is None else min(wait_s, _HANDOVER_WAIT_S)
