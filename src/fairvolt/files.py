"""The one rule for users' files: check first, lock a folder in use, replace atomically, and remove only what
fairvolt wrote and nobody has changed.

A folder's list, `.fairvolt-files`, has a line of JSON for each file written there, with its checksum. Lines are
appended before the file appears, so the list is also right after a kill. The list is the folder's lock, too.
"""

import errno
import fcntl
import hashlib
import itertools
import json
import logging
import os
import secrets
import shutil
import stat
import time
import weakref
from collections import Counter
from collections.abc import Container, Iterable, Iterator, Mapping, Sequence
from contextlib import contextmanager, suppress
from fnmatch import fnmatchcase
from pathlib import Path
from typing import Any, BinaryIO, Self

from fairvolt.errors import InputError

LIST = ".fairvolt-files"
_DRAFT = ".fairvolt-draft"
_HAS_NO_SYNC = errno.EINVAL, errno.ENOTSUP, errno.ENOSYS
_BIG_BYTES = 1 << 20  # a larger file is not read again while its size and time are as listed
_MOST_NAMED = 5
_LONG_LIST_LINES = 16

_log = logging.getLogger(__name__)


class Lock:
    """Says that a folder is in use until it is closed, or its process ends. Any number may be held at once."""

    _handle: int | None = None

    def __init__(self, folder: Path | str) -> None:
        self.folder = Path(folder)
        with suppress(OSError):  # a folder with no list holds nothing that could be removed
            self._take(os.O_RDONLY, fcntl.LOCK_SH, "is being replaced by another fairvolt command")

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        if self._handle is not None:
            self._handle = None
            self._release()

    def _take(self, flags: int, how: int, refusal: str) -> None:
        handle = _open_list(self.folder / LIST, flags)
        self._release = weakref.finalize(self, os.close, handle)
        try:
            fcntl.flock(handle, how | fcntl.LOCK_NB)
            if not os.fstat(handle).st_nlink:  # its last holder has just removed it
                raise BlockingIOError
        except BlockingIOError:
            self._release()
            raise InputError(f"{self.folder}: {refusal}") from None
        self._handle = handle


class Claim(Lock):
    """The sole right to replace `names` (files, folders or glob patterns) in a folder. Nothing changes until then.

    Raises InputError if the folder is in use, or if one of the names holds a file that somebody else wrote or changed.
    Names that are also in `set_aside` are not refused then, but moved to `earlier-N` in the folder.
    """

    def __init__(self, folder: Path | str, names: Iterable[str], set_aside: Iterable[str] = ()) -> None:
        self.folder = Path(folder)
        self._names, self._aside = list(names), list(set_aside)
        with writing_to(self.folder):
            self._made = [path for path in (self.folder, *self.folder.parents) if not path.exists()]
            self.folder.mkdir(parents=True, exist_ok=True)
            refusal = "is in use by a fairvolt command that is still running; wait for it, or choose another folder"
            self._take(os.O_RDWR | os.O_CREAT, fcntl.LOCK_EX, refusal)
            try:
                refuse_links(self.folder, (Path(name).parent for name in self._names))
                strict = [name for name in self._names if name not in self._aside]
                _refuse(_List(self.folder), _files_under(self.folder, strict))
            except BaseException:
                self.close()
                raise

    @contextmanager
    def replacing(self, early: Sequence[str] = ()) -> Iterator[Path]:
        """An empty folder to write in. If all goes well, its files take the place of the claimed names.

        After that the claim is a plain Lock, which other readers and writers of the same work may share.
        Added files that match `early` are in place before any old one goes, since they may hold what that did.
        """
        assert self._handle is not None
        with writing_to(self.folder):
            remove_drafts(self.folder)
            draft = draft_in(self.folder)
            draft.mkdir()
            try:
                yield draft
                self._move_in(draft, {path for name in early for path in draft.glob(name)})
            finally:
                _remove_draft(draft)
            fcntl.flock(self._handle, fcntl.LOCK_SH)

    def close(self) -> None:
        """A claim that wrote nothing leaves nothing."""
        with suppress(OSError):
            if self._handle is not None and os.fstat(self._handle).st_size == 0:
                (self.folder / LIST).unlink()
                for folder in self._made:
                    folder.rmdir()
        super().close()

    def _move_in(self, draft: Path, early: set[Path]) -> None:
        new = {path: self.folder / path.relative_to(draft) for path in sorted(draft.rglob("*"))}
        refuse_links(self.folder, (path.parent.relative_to(draft) for path in new))
        listed = _List(self.folder)
        aside = [name for name in self._aside if not all(map(listed.has, _files_under(self.folder, [name])))]
        old = set(_files_under(self.folder, [name for name in self._names if name not in aside]))
        in_the_way = [target for path, target in new.items() if path.is_file() and os.path.lexists(target)]
        _refuse(listed, sorted(old.union(in_the_way).difference(_files_under(self.folder, aside))))
        unknown = [path for name in aside for path in self.folder.glob(name)]
        lines = {path: _line(self.folder, target, path) for path, target in new.items() if path.is_file()}
        for path in (path for path in early if not os.path.lexists(new[path])):
            _append(self.folder, [lines[path]])
            sync(self.folder / LIST, path)
            new[path].parent.mkdir(parents=True, exist_ok=True)
            sync(path.replace(new[path]).parent)
        _set_aside(self.folder, unknown, set(in_the_way))
        _append(self.folder, [*lines.values()])
        sync(self.folder / LIST, *filter(Path.is_file, new))
        for path in old.difference(new.values()):
            path.unlink()
            _remove_empty(path.parent, self.folder)
        for path, target in new.items():
            if path.is_dir():
                target.mkdir(exist_ok=True)
            elif path.exists():
                path.replace(target)
        gone = {path.relative_to(self.folder).as_posix() for path in old.union(new.values())}
        kept = [line for line in listed.lines if "file" in line and line["file"] not in gone]
        with open(self.folder / LIST, "r+b", opener=_open_list) as file:  # in place, since it is the lock
            file.write(_encoded([*kept, *lines.values()]))
            file.truncate()
        sync(self.folder / LIST, *{path.parent for path in (*new.values(), *self._made)})


@contextmanager
def writing_to(path: Path) -> Iterator[None]:
    try:
        yield
    except OSError as error:
        raise InputError(f"{path}: cannot write there: {error.strerror or error}") from error


def require_new_folder(folder: Path) -> None:
    with writing_to(folder):
        if folder.exists() and (not folder.is_dir() or any(not _is_plumbing(path) for path in folder.iterdir())):
            raise InputError(f"{folder}: exists and is not an empty folder; choose another name")


def refuse_links(folder: Path, names: Iterable[Path | str]) -> None:
    """In a folder from somebody else, a link under a name that fairvolt chooses could lead a write anywhere."""
    for path in {folder / step for name in names for step in (Path(name), *Path(name).parents) if step.name}:
        if path.is_symlink():
            raise InputError(f"{path}: is a link, which fairvolt does not write through; remove it")


def require_replaceable(path: Path, kind: str) -> None:
    """Check first: the file is absent, empty, or a `kind` that fairvolt wrote and nobody has changed."""
    with writing_to(path):
        if path.is_dir():
            raise InputError(f"{path}: is a folder; give the name of a file")
        if path.is_file() and path.stat().st_size and not _List((real := path.resolve()).parent).has(real, kind):
            raise InputError(
                f"{path}: exists, and is not a {kind} just as fairvolt wrote it; remove it, or choose another name"
            )


@contextmanager
def replacing_file(path: Path, kind: str, set_aside: bool = False) -> Iterator[Path]:
    """A draft to write, which takes the file's place if all goes well.

    A file that is not replaceable is refused or, where the user cannot choose another name, set aside.
    """
    with writing_to(path):
        if not set_aside:
            if path.exists() and not path.is_file() and not path.is_dir():  # such as /dev/stdout
                yield path
                return
            require_replaceable(path, kind)
            path = path.resolve()
        path.parent.mkdir(parents=True, exist_ok=True)
        draft = draft_in(path.parent)
        try:
            yield draft
            if set_aside:
                _set_aside_if_changed(path, kind)
            else:
                require_replaceable(path, kind)
            publish(path.parent, draft, path, kind, must_last=True)
            sync(path.parent)
        finally:
            _remove_draft(draft)


def write_text(path: Path, text: str, kind: str, set_aside: bool = False) -> None:
    with replacing_file(path, kind, set_aside) as draft:
        draft.write_text(text, encoding="utf-8", newline="")


@contextmanager
def staying_listed(folder: Path, path: Path) -> Iterator[None]:
    """For a file in or under the folder that fairvolt edits. One that somebody else had changed stays theirs."""
    is_ours = not os.path.lexists(path) or _List(folder, path.relative_to(folder).as_posix()).has(path)
    yield
    if is_ours and (folder / LIST).exists():
        _append(folder, [_line(folder, path, path)])


def withdraw(path: Path, kind: str | None = None) -> None:
    """Removes a file that no longer holds, or sets it aside if it is not just as fairvolt wrote it."""
    _set_aside_if_changed(path, kind)
    path.unlink(missing_ok=True)


def numbered(folder: Path, prefix: str, suffix: str = "", first: int = 1) -> Iterator[Path]:
    """Names without end, for whoever looks for a free one."""
    return (folder / f"{prefix}{number}{suffix}" for number in itertools.count(first))


def draft_in(folder: Path) -> Path:
    """A name that no reader of the folder's tables picks up."""
    return folder / f".{secrets.token_hex(6)}{_DRAFT}"


def remove_drafts(folder: Path, older_than_s: float | None = None) -> None:
    """Those that a killed writer left. Unless the folder is claimed, only their age shows that."""
    for left in folder.glob(f".*{_DRAFT}"):
        with suppress(FileNotFoundError):
            if older_than_s is None or time.time() - left.stat().st_mtime > older_than_s:
                _remove_draft(left)


def shorten_list(folder: Path) -> None:
    """For a folder whose files are written again and again: only the last lines about each stay."""
    lines, kept = _List(folder).lines, list[dict[str, Any]]()
    if len(lines) > _LONG_LIST_LINES:
        seen = Counter[str]()
        for line in reversed(lines):
            seen[subject := str(next(iter(line.items()), ""))] += 1
            kept += [line] * (seen[subject] <= 2)  # after a kill, the last may be of a file that never appeared
        with open(folder / LIST, "r+b", opener=_open_list) as file:
            file.write(_encoded(reversed(kept)))
            file.truncate()


def publish(folder: Path, draft: Path, path: Path, kind: str = "", must_last: bool = False) -> None:
    """Lists a finished draft as `path`, which lies in or under a claimed folder, and gives it that name."""
    _append(folder, [_line(folder, path, draft, kind)])
    if must_last or path.exists():  # or a power cut could leave neither the old file nor the new
        sync(draft, folder / LIST)
    draft.replace(path)


def sync(*paths: Path) -> None:
    """Returns once these files, or the names in these folders, would survive a power cut."""
    for path in paths:
        try:
            handle = os.open(path, os.O_RDONLY)
            try:
                os.fsync(handle)
            finally:
                os.close(handle)
        except OSError as error:
            # Some file systems keep names without being asked, or are never written, and have no such call.
            if not (error.errno in _HAS_NO_SYNC and path.is_dir()):
                raise OSError(error.errno, error.strerror, str(path)) from error


def folders_naming(path: Path) -> list[Path]:
    """Those to sync for a new file: its own, and the one above if we may have made its own there.

    Above a box's data there may be a root that is read-only, has failed, or may not be listed.
    """
    folder = path.absolute().parent
    may_be_new = not os.path.ismount(folder) and os.access(folder.parent, os.R_OK | os.W_OK)
    return [folder, folder.parent] if may_be_new else [folder]


def append_lines(path: Path, lines: Iterable[Mapping[str, Any]]) -> None:
    """One appending write, so that several writers can share the file."""
    refuse_links(path.parent, [path.name])
    with open(path, "a+b", buffering=0) as file:
        text = on_a_new_line(file, _encoded(lines))
        if (written := file.write(text)) < len(text):  # the next line would be glued to this half
            file.truncate(file.tell() - written)
            raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC), str(path))


def on_a_new_line(file: BinaryIO, text: bytes) -> bytes:
    """What to append, since a power cut may have torn the file's last line."""
    is_torn = text and (size := file.tell()) and os.pread(file.fileno(), 1, size - 1) != b"\n"
    return b"\n" + text if is_torn else text


def note_sources(folder: Path, name: str, sources: Iterable[str]) -> None:
    """The file `name` has just been worked out from these files and folders."""
    _append(folder, [{"derived": name, "from": _stamp(folder, sources)}])


def has_same_sources(folder: Path, name: str, sources: Iterable[str]) -> bool:
    """None of them has been written, replaced, added or removed since `note_sources`."""
    noted = [line.get("from") for line in _List(folder).lines if line.get("derived") == name]
    return noted[-1:] == [_stamp(folder, sources)]


def start_growing(folder: Path, patterns: Iterable[str]) -> None:
    """Files that match, such as logs, count as fairvolt's whatever they hold, until `stop_growing`."""
    _append(folder, [{"growing": pattern} for pattern in patterns])


def stop_growing(folder: Path, patterns: Sequence[str]) -> None:
    lines = [_line(folder, path, path) for path in _files_under(folder, patterns)]
    _append(folder, lines + [{"grown": pattern} for pattern in patterns])


def is_listed(folder: Path, name: str) -> bool:
    return name in _List(folder).files


def was_changed(path: Path) -> bool:
    """fairvolt wrote this file, and it is no longer as it was."""
    listed = _List(path.parent)
    return path.name in listed.files and not listed.has(path)


class _List:
    def __init__(self, folder: Path, about: str = "") -> None:
        """It may leave out lines that are not `about` that file."""
        self.folder, self.lines, name = folder, [], json.dumps(about)[1:-1].encode()
        with suppress(FileNotFoundError, NotADirectoryError), open(folder / LIST, "rb", opener=_open_list) as file:
            for text in (text for text in file.read().splitlines() if name in text):
                with suppress(ValueError):  # a damaged line only makes its file count as somebody else's
                    self.lines.append(json.loads(text))
        self.lines = [line for line in self.lines if isinstance(line, dict)]
        self.files: dict[str, list[dict[str, Any]]] = {}
        self._growing: set[str] = set()
        for line in self.lines:
            if "file" in line:
                self.files.setdefault(str(line["file"]), []).append(line)
            elif "growing" in line:
                self._growing.add(str(line["growing"]))
            else:
                self._growing.discard(str(line.get("grown")))

    def has(self, path: Path, kind: str | None = None) -> bool:
        """The file is just as fairvolt wrote it."""
        if path.is_symlink() or not path.is_file():
            return False
        name, found = path.relative_to(self.folder).as_posix(), path.stat()
        if kind is None and any(fnmatchcase(name, pattern) for pattern in self._growing):
            return True
        lines = [line for line in self.files.get(name, ()) if kind in (None, line.get("kind"))]
        lines = [line for line in lines if line.get("bytes") == found.st_size]
        if found.st_size > _BIG_BYTES and any(line.get("time_ns") == found.st_mtime_ns for line in lines):
            return True
        return bool(lines) and _checksum(path) in [line.get("sha256") for line in lines]


def _refuse(listed: _List, paths: Iterable[Path]) -> None:
    theirs = [path for path in paths if not listed.has(path)]
    problems = [
        f"{path}: has been changed since fairvolt wrote it"
        if path.relative_to(listed.folder).as_posix() in listed.files
        else f"{path}: exists, and is not on this folder's list of what fairvolt wrote"
        for path in theirs[:_MOST_NAMED]
    ]
    if theirs:
        more = f", like {len(theirs) - _MOST_NAMED:,} more" if len(theirs) > _MOST_NAMED else ""
        raise InputError(
            *problems, f"that would be lost{more}, so nothing is written. Move it, or choose another folder"
        )


def _files_under(folder: Path, names: Iterable[str]) -> list[Path]:
    """Links count as files, and are not followed. Hidden files, which file browsers leave, are passed over."""
    found, waiting = set(), [path for name in names for path in folder.glob(name)]
    while waiting:
        if (path := waiting.pop()).is_dir() and not path.is_symlink():
            waiting += path.iterdir()
        elif not path.name.startswith("."):
            found.add(path)
    return sorted(found)


def _set_aside_if_changed(path: Path, kind: str | None) -> None:
    if os.path.lexists(path) and not _List(path.parent).has(path, kind):
        _set_aside(path.parent, [path])


def _set_aside(folder: Path, paths: Sequence[Path], to_be_replaced: Container[Path] = ()) -> None:
    """Files that are `to_be_replaced` stay until then, so that no kill leaves the folder without them."""
    if paths:
        place = next(place for place in numbered(folder, "earlier-") if _has_room(place, paths))
        place.mkdir(exist_ok=True)
        for path in paths:
            if path in to_be_replaced and path.is_file() and not path.is_symlink():
                (place / path.name).touch(0o600)
                sync(Path(shutil.copy2(path, place)), place)
            else:
                path.rename(place / path.name)
        names = ", ".join(path.name for path in paths)
        _log.warning("Moved to %s, since fairvolt cannot tell that they are as it wrote them: %s", place, names)


def _has_room(place: Path, paths: Sequence[Path]) -> bool:
    if place.is_symlink():
        return False
    return not place.exists() or (place.is_dir() and not any(os.path.lexists(place / path.name) for path in paths))


def _line(folder: Path, path: Path, content: Path, kind: str = "") -> dict[str, Any]:
    found = content.stat()
    line = {"file": path.relative_to(folder).as_posix(), "bytes": found.st_size, "time_ns": found.st_mtime_ns}
    return line | {"sha256": _checksum(content), "kind": kind}


def _stamp(folder: Path, names: Iterable[str]) -> str:
    """By the time of each file's last change of status, which `mv`, `cp -a` and `rsync -a` cannot set back."""
    found = [path for name in names for path in folder.glob(name)]
    found += [inner for path in found if path.is_dir() for inner in path.iterdir()]
    states = {path.relative_to(folder).as_posix(): path.stat() for path in found if path.is_file()}
    facts = sorted((name, state.st_ino, state.st_size, state.st_ctime_ns) for name, state in states.items())
    return hashlib.sha256(json.dumps(facts).encode()).hexdigest()


def _checksum(path: Path) -> str:
    with path.open("rb") as file:
        return hashlib.file_digest(file, "sha256").hexdigest()


def _encoded(lines: Iterable[Mapping[str, Any]]) -> bytes:
    return "".join(json.dumps(line) + "\n" for line in lines).encode()


def _append(folder: Path, lines: Iterable[dict[str, Any]]) -> None:
    with open(folder / LIST, "a+b", opener=_open_list) as file:
        file.write(on_a_new_line(file, _encoded(lines)))


def _open_list(path: Path | str, flags: int) -> int:
    """A folder from somebody else may have a link or a pipe under the list's name."""
    with suppress(FileNotFoundError):
        if stat.S_IFMT(os.lstat(path).st_mode) not in (stat.S_IFREG, stat.S_IFDIR):  # a folder fails by itself
            raise InputError(f"{path}: is not a plain file, as fairvolt's list is; remove it, or choose another folder")
    return os.open(path, flags | os.O_NOFOLLOW, 0o666)


def _is_plumbing(path: Path) -> bool:
    return path.name == LIST or path.name.endswith(_DRAFT)


def _remove_draft(path: Path) -> None:
    if path.is_dir():
        shutil.rmtree(path, ignore_errors=True)
    else:
        path.unlink(missing_ok=True)


def _remove_empty(folder: Path, top: Path) -> None:
    with suppress(OSError):
        while folder != top:
            folder.rmdir()
            folder = folder.parent
