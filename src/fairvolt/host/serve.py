"""Runs one host, through any handovers."""

import gc
from contextlib import closing
from pathlib import Path

from fairvolt.control.rules import find_rule
from fairvolt.host.changeover import Changeover
from fairvolt.host.handover_end import recalling_the_end
from fairvolt.host.holdings import Holdings, migrate
from fairvolt.host.process import HostProcess
from fairvolt.host.spare import is_to_be_added, serve_spare
from fairvolt.precompile import ready_kernels
from fairvolt.wire.folder import ClusterFolder
from fairvolt.wire.service import Stop


def serve_host(
    folder: ClusterFolder, index: int, data: Path | None, listen: str | None, direct: bool, generation: int, stop: Stop
) -> int:
    changeover = Changeover(folder, "host", index, data, stop)
    while True:
        placed = changeover.begin(migrate)
        with changeover.starting():
            if is_to_be_added(placed, index):  # once the handover has begun, others wait for it
                find_rule(placed.plan()["control"], placed.path)
                ready_kernels()
            if placed.following():  # so that the start at the handover has only this one's garbage to search
                gc.collect()
                gc.freeze()
        with changeover.starting(), closing(Holdings(placed, index, listen, changeover)) as holdings:
            changeover.awaits = holdings.awaits
            if index in placed.plan()["spare"]:
                changeover.note_edition()
                code = serve_spare(placed, index, listen, generation, changeover, holdings.route)
            else:
                process = HostProcess(
                    placed, index, data, listen, direct, generation, holdings.route, holdings.is_blank
                )
                changeover.generations, process.note_run = process.generations, changeover.has_noted_run
                changeover.note_edition()
                with recalling_the_end(changeover, placed):
                    code = process.serve(changeover)
                del process
        if not changeover.goes_on:
            return code
