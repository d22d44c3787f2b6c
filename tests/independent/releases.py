"""Earlier releases, from this repository's history, so that a drill can begin on one and go on with today's code."""

import os
import subprocess
from pathlib import Path

RELEASES = ["870f34c", "b27fd7b", "00ae572"]
WITH_OWN_KEYS = "0a5b6a60"  # the first that can run beside today's code


def environment_of(release, work):
    """In which `fairvolt` runs that commit's source. None, as for `subprocess`, is today's."""
    if release is None:
        return None
    source = subprocess.run(
        ["git", "archive", release, "src"], cwd=Path(__file__).parents[2], check=True, stdout=subprocess.PIPE
    )
    work.mkdir(parents=True, exist_ok=True)
    subprocess.run(["tar", "-x", "-C", work], input=source.stdout, check=True)
    return os.environ | {"PYTHONPATH": str(work.resolve() / "src")}
