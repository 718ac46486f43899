"""The dashboard's static files. They are public; the data that they fetch needs an admin key."""

from __future__ import annotations

from importlib import resources

from aiohttp import web

_HEADERS = {
    "Cache-Control": "no-cache",
    "Content-Security-Policy": (
        "default-src 'self'; img-src data:; form-action 'none'; frame-ancestors 'none'"
    ),
    "X-Content-Type-Options": "nosniff",
}


def _create_route(path: str, file_name: str, content_type: str) -> web.RouteDef:
    async def get_file(request: web.Request) -> web.Response:
        text = resources.files(__name__).joinpath(file_name).read_text(encoding="utf-8")
        return web.Response(text=text, content_type=content_type, headers=_HEADERS)

    return web.get(path, get_file)


def get_dashboard_routes() -> list[web.RouteDef]:
    return [
        _create_route("/", "index.html", "text/html"),
        _create_route("/dashboard.css", "dashboard.css", "text/css"),
        _create_route("/dashboard.js", "dashboard.js", "text/javascript"),
    ]
