"""Runs one host, through any handovers."""

from contextlib import closing
from pathlib import Path

from fairvolt.host.changeover import Changeover
from fairvolt.host.holdings import Holdings, migrate
from fairvolt.host.process import HostProcess
from fairvolt.host.spare import serve_spare
from fairvolt.wire.folder import ClusterFolder
from fairvolt.wire.service import Stop


def serve_host(
    folder: ClusterFolder, index: int, data: Path | None, listen: str | None, direct: bool, generation: int, stop: Stop
) -> int:
    changeover = Changeover(folder, "host", index, data, stop)
    while True:
        placed = changeover.begin(migrate)
        with changeover.starting(), closing(Holdings(placed, index, listen, changeover)) as holdings:
            changeover.awaits = holdings.awaits
            if index in placed.plan()["spare"]:
                changeover.note_edition()
                code = serve_spare(placed, index, listen, generation, changeover, holdings.route)
            else:
                process = HostProcess(placed, index, data, listen, direct, generation, holdings.route)
                changeover.generations, process.note_run = process.generations, changeover.has_noted_run
                changeover.note_edition()
                code = process.serve(changeover)
        if not changeover.goes_on:
            return code
