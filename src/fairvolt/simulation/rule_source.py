"""All that a user's rule is made of, so that work which was done with it is not carried over an edit."""

import ast
import os
import sys
from collections.abc import Iterator
from contextlib import suppress
from importlib.machinery import ModuleSpec, PathFinder
from importlib.util import resolve_name
from pathlib import Path

from fairvolt.control.rule import Rule
from fairvolt.simulation.rule_values import values_in


def makings_of(rule: type[Rule]) -> list[object]:
    """Its classes, their modules, what those import and the files that they name, and their values."""
    classes = [each for each in rule.__mro__ if _is_users(each.__module__)]
    packages = {each.__module__.partition(".")[0] for each in classes}

    def is_own(module: str) -> bool:
        path = _file_of(module) if _is_users(module) else None
        return _is_users(module) and (not path or not _is_installed(path) or module.partition(".")[0] in packages)

    found: list[object] = [values_in(classes, is_own)]
    waiting, seen = [each.__module__ for each in classes], set()
    while waiting:
        if (name := waiting.pop()) in seen or not _is_users(name):
            continue
        seen.add(name)
        if not is_own(name) or not (path := _file_of(name)):
            continue
        source = path.read_bytes()
        found += [name, source, *_named_files(source, path.parent)]
        if name in sys.modules and name != "__main__":  # a script's values include its own clock and results
            found.append(values_in(sys.modules[name], is_own))
        waiting += _imports(source, name if path.stem == "__init__" else name.rpartition(".")[0])
    return found


def _is_users(module: str) -> bool:
    return module.partition(".")[0] not in {"fairvolt", *sys.stdlib_module_names}


def _is_installed(path: Path) -> bool:
    return not {"site-packages", "dist-packages"}.isdisjoint(path.parts)


def _file_of(name: str) -> Path | None:
    file = getattr(sys.modules[name], "__file__", None) if name in sys.modules else getattr(_spec(name), "origin", None)
    return Path(file) if file and Path(file).is_file() else None


def _spec(name: str) -> ModuleSpec | None:
    """Imports nothing, since a function may import a module only when it is called."""
    parent, _, own = name.rpartition(".")
    if not parent:
        return PathFinder.find_spec(name)
    folders = getattr(_spec(parent), "submodule_search_locations", None)
    return PathFinder.find_spec(own, list(folders)) if folders else None


def _imports(source: bytes, package: str) -> Iterator[str]:
    with suppress(SyntaxError, ValueError, ImportError):  # compiled, or never to be run
        for node in ast.walk(ast.parse(source)):
            if isinstance(node, ast.Import):
                yield from (alias.name for alias in node.names)
            elif isinstance(node, ast.ImportFrom):
                yield (module := resolve_name("." * node.level + (node.module or ""), package))
                yield from (f"{module}.{alias.name}" for alias in node.names)
    if package:
        yield package


def _named_files(source: bytes, folder: Path) -> Iterator[bytes]:
    """A table that is read only as the rule starts or steps. Its path is a string, or two: a folder and a name."""
    with suppress(SyntaxError, ValueError):
        constants = (node.value for node in ast.walk(ast.parse(source)) if isinstance(node, ast.Constant))
        names = sorted({value for value in constants if isinstance(value, str)})
        tops = [Path.cwd(), folder]
        folders = tops + [top / name for top in tops for name in names if os.path.isdir(top / name)]
        paths = {each / name for each in folders for name in names}
        yield from (path.read_bytes() for path in sorted(paths) if os.path.isfile(path) and os.access(path, os.R_OK))
