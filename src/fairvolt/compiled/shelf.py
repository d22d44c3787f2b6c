"""Machine code is kept on disk, a file for each recipe, so that it is made once for all processes."""

import fcntl
import logging
import multiprocessing
import os
import pickle
import stat
import zlib
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from functools import cache
from pathlib import Path
from typing import Any

from llvmlite.binding import parse_assembly
from numba.core.caching import FunctionCache, NullCache
from numba.core.compiler import CompileResult
from numba.core.serialize import dumps

from fairvolt.compiled.recipe import recipe
from fairvolt.saving import write_whole

_SEAL_BYTES = 4

_spare_homes: list[Path] = []


class Shelf(NullCache):
    """One function's. Numba's dispatcher asks it before it compiles, and tells it after."""

    def __init__(self, function: Any) -> None:
        self._function = function
        self._path: Path | None = None
        self._paths: dict[tuple[Any, ...], Path] = {}

    @contextmanager
    def turned_to(self, signature: tuple[Any, ...]) -> Iterator[None]:
        """Of several processes that lack the same code, one makes it while the others wait."""
        with ExitStack() as held:
            self._path = path = self._path_for(signature)
            if path and not path.exists():
                with suppress(OSError):
                    fcntl.flock(held.enter_context(path.with_suffix(".lock").open("w")), fcntl.LOCK_EX)
                    held.callback(path.with_suffix(".lock").unlink, missing_ok=True)
            yield

    def lacks(self, signature: tuple[Any, ...]) -> bool:
        """False if nothing can be kept."""
        return (path := self._path_for(signature)) is not None and not path.exists()

    def _path_for(self, signature: tuple[Any, ...]) -> Path | None:
        if signature not in self._paths and (place := folder()):
            made_of = recipe(self._function, signature, self._function.targetctx.codegen().magic_tuple())
            self._paths[signature] = place / f"{self._function.py_func.__name__}-{made_of}"
        return self._paths.get(signature)

    def load_overload(self, signature: Any, context: Any) -> Any:
        if not (self._path and (kept := _read(self._path))):
            return None
        result = CompileResult._rebuild(context, *pickle.loads(kept))
        return result._replace(signature=result.signature.replace(args=signature))  # a script's classes are copies

    def save_overload(self, signature: Any, result: Any) -> None:
        assert not result.library.has_dynamic_globals, "pass a large table as an argument"
        try:
            if self._path:
                is_kernel = "no_cpython_wrapper" not in self._function.targetoptions
                write_whole(self._path, _sealed(dumps(_kept_of(result, is_kernel))))
        except OSError:
            _say_how_to_keep()


def _sealed(content: bytes) -> bytes:
    return zlib.crc32(content).to_bytes(_SEAL_BYTES) + content


def _read(path: Path) -> bytes | None:
    """None unless it is whole: one flipped bit of machine code may give wrong commands."""
    with suppress(OSError), path.open("rb") as file:
        sealed = file.read()
        if _is_ours(os.fstat(file.fileno())) and _sealed(content := sealed[_SEAL_BYTES:]) == sealed:
            return content
    return None


def _is_ours(found: os.stat_result) -> bool:
    """Loading runs code, so nobody may have written it who could not change this program anyway."""
    source = os.stat(__file__)
    strangers = stat.S_IWOTH | stat.S_IWGRP * (found.st_gid not in (os.getegid(), source.st_gid))
    is_open = source.st_mode & stat.S_IWOTH  # as on a file system without rights
    return bool(is_open) or (found.st_uid in (os.geteuid(), 0, source.st_uid) and not found.st_mode & strangers)


def _kept_of(result: CompileResult, is_kernel: bool) -> tuple[Any, ...]:
    """Nothing is linked to a kernel, so a mere name stands for its bitcode, which is slow to read and large to hold.

    Numba's own helpers need no environment, and to restore theirs would import SciPy's linear algebra.
    """
    (name, form, (machine_code, bitcode)), *rest, environments = result._reduce()
    needed = tuple(each for each in environments if not each.globals["__name__"].startswith("numba."))
    if is_kernel:
        names = result.fndesc.llvm_cpython_wrapper_name, result.fndesc.llvm_func_name
        bitcode = parse_assembly("".join(f'@"{each}" = global i8 0\n' for each in names)).as_bitcode()
    return (name, form, (machine_code, bitcode)), *rest, needed


def keep_code_at_need_in(home: Path) -> None:
    """On a read-only root, Numba has no place, and every start would take minutes. Call it before any kernel."""
    _spare_homes[:] = [home]


@cache
def folder() -> Path | None:
    """Numba's choice: NUMBA_CACHE_DIR, or beside this file, or the user's cache. Failing those, the spare home."""
    homes = _spare_homes.copy()
    with suppress(RuntimeError, OSError):
        homes.insert(0, Path(FunctionCache(recipe).cache_path))
    for place in (home / "machine-code" for home in homes):
        with suppress(OSError):
            place.mkdir(0o755, parents=True, exist_ok=True)
            if _is_ours(place.stat()):
                return place
    _say_how_to_keep()
    return None


@cache
def _say_how_to_keep() -> None:
    if multiprocessing.parent_process() is None:  # not once more from each worker
        logging.getLogger(__name__).warning(
            "Each process compiles anew, since its machine code cannot be saved beside fairvolt or in your home. "
            "To keep it, set NUMBA_CACHE_DIR to a folder that only you may write, with 100 MB free"
        )
