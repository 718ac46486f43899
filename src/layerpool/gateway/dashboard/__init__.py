"""The dashboard's static files. They are public; the data that they fetch needs a key."""

from __future__ import annotations

from importlib import resources

from aiohttp import web

_HEADERS = {
    "Cache-Control": "no-cache",
    "Content-Security-Policy": (
        "default-src 'self'; img-src data:; base-uri 'none'; form-action 'none'; "
        "frame-ancestors 'none'; require-trusted-types-for 'script'"
    ),
    "X-Content-Type-Options": "nosniff",
}
_CONTENT_TYPES = {"html": "text/html", "css": "text/css", "js": "text/javascript"}


def _create_route(path: str, body: bytes, content_type: str) -> web.RouteDef:
    async def get_file(request: web.Request) -> web.Response:
        return web.Response(body=body, content_type=content_type, charset="utf-8", headers=_HEADERS)

    return web.get(path, get_file)


def get_dashboard_routes() -> list[web.RouteDef]:
    """Read the files once, so that an upgrade on disk does not reach a running coordinator."""
    return [
        _create_route(
            "/" if file.name == "index.html" else f"/dashboard/{file.name}",
            file.read_bytes(),
            content_type,
        )
        for file in resources.files(__name__).iterdir()
        if (content_type := _CONTENT_TYPES.get(file.name.rpartition(".")[2]))
    ]
