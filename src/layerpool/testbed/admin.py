"""The description of a running pool (cluster.json) and blocking calls to its admin API."""

from __future__ import annotations

import codecs
import http.client
import urllib.error
import urllib.request
from pathlib import Path
from typing import Literal

import msgspec

from layerpool.errors import LayerpoolError
from layerpool.protocol.status import PoolStatus

REQUEST_TIMEOUT_S = 3.0

Step = Literal["prefill", "settle", "measure"]


class CoordinatorEntry(msgspec.Struct, kw_only=True):
    pid: int | None = None  # None: on another machine
    url: str


class WorkerEntry(msgspec.Struct, kw_only=True):
    pid: int | None = None
    data_directory: str


class Cluster(msgspec.Struct, kw_only=True):
    format_version: int = 1
    model: str
    model_path: str
    api_key: str
    admin_key: str
    coordinators: dict[str, CoordinatorEntry]
    workers: dict[str, WorkerEntry] = {}
    worker_token: str = ""
    coordinator_token: str = ""

    @property
    def urls(self) -> list[str]:
        return [entry.url for entry in self.coordinators.values()]


def read_cluster(path: Path) -> Cluster:
    try:
        cluster = msgspec.json.decode(path.read_bytes().removeprefix(codecs.BOM_UTF8), type=Cluster)
    except (OSError, UnicodeDecodeError, msgspec.DecodeError) as error:
        raise LayerpoolError(f"cannot read {path}: {error}") from error
    if not cluster.coordinators:
        raise LayerpoolError(f"{path}: `coordinators` is empty")
    return cluster


class AdminError(LayerpoolError):
    """No coordinator accepted an admin request."""


class AdminClient:
    """Uses the coordinator that answered last, and tries the others when it fails."""

    def __init__(self, urls: list[str], admin_key: str) -> None:
        self._urls = urls
        self._headers = {"Authorization": f"Bearer {admin_key}", "Content-Type": "application/json"}
        self._opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))

    def get_status(self) -> PoolStatus:
        return msgspec.json.decode(self._send_request("/admin/status"), type=PoolStatus)

    def is_ready(self) -> bool:
        """Return whether every coordinator reports that it can serve."""
        try:
            for url in self._urls:
                self._send_to_url(url, "/health", None)
        except AdminError:
            return False
        return True

    def set_drained(self, node: str, is_drained: bool) -> None:
        self._send_request("/admin/drain", {"node": node, "drained": is_drained})

    def set_rebalancing(self, is_enabled: bool) -> None:
        self._send_request("/admin/rebalancing", {"enabled": is_enabled})

    def create_key(self, name: str, cache_group: str | None = None) -> str:
        body = {"name": name, "cache_group": cache_group}
        return str(msgspec.json.decode(self._send_request("/admin/keys", body))["key"])

    def announce_step(self, step: Step, unix_time_s: float) -> None:
        """Publish the start of `step` as an API key's name, which has no effect on the pool."""
        self.create_key(f"bench-{step}@{unix_time_s:.3f}")

    def find_step_time(self, step: Step) -> float | None:
        """Return the Unix time that `announce_step` has published."""
        for key in msgspec.json.decode(self._send_request("/admin/keys?usage=false"))["keys"]:
            name, _, unix_time_s = key["name"].partition("@")
            if name == f"bench-{step}":
                return float(unix_time_s)
        return None

    def _send_request(self, path: str, body: object = None) -> bytes:
        urls, errors = self._urls, []
        for index, url in enumerate(urls):
            try:
                content = self._send_to_url(url, path, body)
            except AdminError as error:
                errors.append(str(error))
            else:
                self._urls = urls[index:] + urls[:index]
                return content
        raise AdminError("; ".join(errors))

    def _send_to_url(self, url: str, path: str, body: object) -> bytes:
        content = None if body is None else msgspec.json.encode(body)
        request = urllib.request.Request(url + path, content, self._headers)
        try:
            with self._opener.open(request, timeout=REQUEST_TIMEOUT_S) as response:
                return bytes(response.read())
        except (OSError, http.client.HTTPException) as error:
            raise AdminError(f"{url}{path}: {error}") from error
