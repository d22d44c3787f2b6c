"""Each page as one self-contained HTML document, with a content policy that allows its own script and style only."""

import base64
import hashlib
import html
import json
from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from importlib.resources import files
from string import Template
from typing import Any

_CHARTS = ("unpack", "dom", "colors", "chart")
_RUN = (
    *_CHARTS,
    "tables",
    "world",
    "roles",
    "layers",
    "map",
    "profile",
    "steppers",
    "device",
    "feeders",
    "trends",
    "history",
    "standing",
    "search",
    "view",
)


@dataclass(frozen=True)
class Page:
    html: str
    policy: str


def dashboard_page(name: str) -> Page:
    return _page(f"{name}, live", _run_body("live.html"), (*_RUN, "asking", "live"), None)


def fleet_page(name: str) -> Page:
    return _page(f"{name}, fleet", _asset("fleet.html"), (*_CHARTS, "asking", "roles", "room", "fleet"), None)


def report_page(name: str, data: Mapping[str, Any]) -> Page:
    return _page(f"{name}, report", _run_body("report.html"), (*_RUN, "csv", "exports", "accounts", "report"), data)


def comparison_page(name: str, data: Mapping[str, Any]) -> Page:
    return _page(f"{name}, comparison", _asset("comparison.html"), (*_CHARTS, "comparison"), data)


def _run_body(controls: str) -> str:
    return Template(_asset("run.html")).substitute(controls=_asset(controls))


def _page(title: str, body: str, scripts: Sequence[str], data: Mapping[str, Any] | None) -> Page:
    """A page without `data` may ask its own server for it."""
    script = '"use strict";\n' + "\n".join(_asset(f"{name}.js") for name in scripts)
    style = _asset("style.css")
    policy = (
        f"default-src 'none'; script-src {_digest(script)}; style-src {_digest(style)}; img-src data:; "
        f"base-uri 'none'; form-action 'none'; require-trusted-types-for 'script'"
    )
    if data is None:
        policy += "; connect-src 'self'"
    # With no "<" in it, no name can end the element that holds the data.
    text = json.dumps(data, allow_nan=False, separators=(",", ":")).replace("<", "\\u003c")
    parts = {
        "title": html.escape(title),
        "policy": policy,
        "style": style,
        "body": body,
        "data": text,
        "script": script,
    }
    return Page(Template(_asset("page.html")).substitute(parts), policy)


def _asset(name: str) -> str:
    return (files("fairvolt.web") / "assets" / name).read_text(encoding="utf-8")


def _digest(source: str) -> str:
    return f"'sha256-{base64.b64encode(hashlib.sha256(source.encode()).digest()).decode()}'"
