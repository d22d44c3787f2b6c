"""Machine code is kept on disk, a file for each recipe, so that it is made once for all processes."""

import fcntl
import logging
import multiprocessing
import pickle
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from functools import cache
from pathlib import Path
from typing import Any

from numba.core.caching import FunctionCache, NullCache
from numba.core.compiler import CompileResult
from numba.core.serialize import dumps

from fairvolt.compiled.recipe import recipe
from fairvolt.saving import write_whole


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
        with suppress(OSError, EOFError, pickle.UnpicklingError):
            if self._path:
                kept = pickle.loads(self._path.read_bytes())
                result = CompileResult._rebuild(context, *kept)
                return result._replace(
                    signature=result.signature.replace(args=signature)
                )  # a script's classes are copies
        return None

    def save_overload(self, signature: Any, result: Any) -> None:
        assert not result.library.has_dynamic_globals, "pass a large table as an argument"
        try:
            if self._path:
                write_whole(self._path, dumps(result._reduce()))
        except OSError:
            _say_how_to_keep()


@cache
def folder() -> Path | None:
    """Numba's choice: NUMBA_CACHE_DIR, or beside this file, or the user's cache."""
    try:
        place = Path(FunctionCache(recipe).cache_path) / "machine-code"
        place.mkdir(exist_ok=True)
    except (RuntimeError, OSError):
        _say_how_to_keep()
        return None
    return place


@cache
def _say_how_to_keep() -> None:
    if multiprocessing.parent_process() is None:  # not once more from each worker
        logging.getLogger(__name__).warning(
            "Each process compiles anew, since Numba can write neither beside fairvolt nor in your home. "
            "To keep the result, set NUMBA_CACHE_DIR to a folder that you may write"
        )
