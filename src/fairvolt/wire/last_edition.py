"""`prepare` replaces a folder in one step: the last edition is kept whole beside it, and counts until it is dropped."""

import shutil
import time
from pathlib import Path

from fairvolt import files
from fairvolt.errors import CutShort, InputError
from fairvolt.logs import log
from fairvolt.wire import zones
from fairvolt.wire.folder import FOLLOWING

KEPT = ".last-edition"
INSTALLED = "installed.jsonl"  # the installations that the tables have taken in
_SHARES = "shares"  # 0a5b6a60 kept none, so only `prepare` can go on from its copy
_NAMES = ("cluster.json", "addresses.txt", "placement.json", "scenario", INSTALLED, zones.FILE_NAME, _SHARES, FOLLOWING)
_PATIENCE_S = 30.0


def claim_edition(folder: Path) -> files.Claim:
    return files.Claim(folder, _NAMES, set_aside=_NAMES)


def keep(folder: Path) -> None:
    if not (folder / KEPT).exists():
        (draft := files.draft_in(folder)).mkdir()
        _copy(folder, draft)
        files.sync(draft, *draft.rglob("*"))
        draft.rename(folder / KEPT)
        files.sync(folder)


def drop(folder: Path) -> None:
    (folder / KEPT).rename(gone := files.draft_in(folder))
    files.sync(folder)
    shutil.rmtree(gone)


def settle(folder: Path) -> None:
    """Waits for a `prepare` that is replacing the files, or undoes one that was killed at it."""
    until_s = time.monotonic() + _PATIENCE_S
    while is_unsettled(folder):
        try:
            with claim_edition(folder) as claim:
                if is_unsettled(folder):
                    with claim.replacing() as draft:
                        _copy(folder / KEPT, draft)
                    drop(folder)
                    log("prepare_undone", level="warning", advice="`fairvolt prepare` was cut short; repeat it")
        except InputError as error:
            if time.monotonic() > until_s:
                raise CutShort(str(error)) from error
            time.sleep(0.05)


def is_unsettled(folder: Path) -> bool:
    return (folder / KEPT / _SHARES).is_dir()


def _copy(source: Path, target: Path) -> None:
    for name in _NAMES:
        if (path := source / name).exists():
            (shutil.copytree if path.is_dir() else shutil.copy2)(path, target / name)
