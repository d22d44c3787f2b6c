"""Waiting for a condition. A wait that fails says what it last saw, and what the processes last logged."""

import re
import reprlib
import sys
import time

import pytest

PATIENCE_S = 120

_SHOWN_CALLS, _SHOWN_LOGS, _SHOWN_LINES, _SHOWN_WIDTH = 12, 16, 8, 400
_ROUTINE = re.compile(r'"event": "(asked|status|progress)"')
_short = reprlib.Repr()
_short.maxdict = _short.maxlist = _short.maxset = 30
_short.maxstring = _short.maxother = 600


def until(condition, limit_s=PATIENCE_S):
    deadline_s = time.monotonic() + limit_s
    while time.monotonic() < deadline_s:
        if result := condition():
            return result
        time.sleep(0.05)
    result, seen = _watched(condition)
    assert result, f"not within {limit_s} s. At the last look:\n" + "\n".join(seen[-_SHOWN_CALLS:])
    return result


def _watched(condition):
    """Its result, and what each function that it called gave it."""
    seen = []

    def note(frame, event, value):
        if event == "return" and frame.f_back.f_code is getattr(condition, "__code__", None):
            seen.append(f"  {frame.f_code.co_name} gave {_short.repr(value)}")

    sys.setprofile(note)
    try:
        result = condition()
    finally:
        sys.setprofile(None)
    return result, [*seen, f"  the condition gave {_short.repr(result)}"]


@pytest.hookimpl(wrapper=True)
def pytest_runtest_makereport(item):
    report = yield
    if report.failed and (folder := item.funcargs.get("tmp_path")):
        for path in sorted([*folder.rglob("*.log"), *folder.rglob("logs/*.jsonl")])[:_SHOWN_LOGS]:
            lines = path.read_text(errors="replace").splitlines() if path.is_file() else []
            news = [line[:_SHOWN_WIDTH] for line in lines if not _ROUTINE.search(line)]
            report.sections.append((f"the end of {path.relative_to(folder)}", "\n".join(news[-_SHOWN_LINES:])))
    return report
