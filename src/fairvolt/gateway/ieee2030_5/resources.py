"""Reads and posts the resources that a server's links name."""

from typing import Any
from urllib.parse import SplitResult, urljoin, urlsplit

from py20305.client.errors import Sep2ProtocolError
from py20305.client.http import Sep2Client

_NO_CONTENT, _NOT_FOUND = 204, 404
_PAGE, _MOST_READS = 255, 5
_HTTPS_PORT = 443


class NotFound(ConnectionError):
    """A server says so of what it does not have, and also while it is out of order."""


class Resources:
    def __init__(self, http: Sep2Client, url: SplitResult) -> None:
        self._http, self._url = http, url

    async def get(self, href: str, kind: type) -> Any:
        """None if the server says that it is empty."""
        try:
            return await self._http.get(self._path(href), kind)
        except Sep2ProtocolError as error:
            if error.status_code == _NOT_FOUND:
                raise NotFound(f"it has no {href}") from None
            if error.status_code != _NO_CONTENT:
                raise
            return None

    async def post(self, href: str, resource: Any) -> str:
        """Returns where the server keeps it."""
        return await self._http.post(self._path(href), resource) or ""

    async def listed(self, link: Any, kind: type, name: str) -> tuple[list[Any], list[Any]]:
        """A list's pages and its items. A change between two pages may hide an item, so two reads must agree."""
        before = None
        for _ in range(_MOST_READS):
            pages = await self._pages(link, kind, name)
            items = [item for page in pages for item in getattr(page, name)]
            if len(pages) <= 1 and all(page.all <= len(items) for page in pages):
                return pages, items
            if (keys := [(item.href, getattr(item, "m_rid", None)) for item in items]) == before:
                return pages, items
            before = keys
        raise ConnectionError(f"its list {link.href} changes faster than it can be read")

    async def _pages(self, link: Any, kind: type, name: str) -> list[Any]:
        pages, count = list[Any](), 0
        while link and (not pages or (count < pages[-1].all and getattr(pages[-1], name))):
            try:
                page = await self.get(f"{link.href}{'&' if '?' in link.href else '?'}s={count}&l={_PAGE}", kind)
            except NotFound:
                if pages or link.all != 0:
                    raise
                break
            if page is None:
                break
            pages.append(page)
            count += len(getattr(page, name))
        return pages

    def _path(self, href: str) -> str:
        url, own = urlsplit(urljoin(self._url.geturl(), href)), self._url
        if (url.scheme, url.hostname, url.port or _HTTPS_PORT) != (own.scheme, own.hostname, own.port or _HTTPS_PORT):
            raise ConnectionError(f"its link {href} leads away from {own.netloc}, which `url` names")
        return f"{url.path}?{url.query}" if url.query else url.path
