"""Finds a running pool from options, the environment or a state file, and calls its HTTP API."""

from __future__ import annotations

import asyncio
import codecs
import os
from dataclasses import dataclass
from pathlib import Path
from typing import Annotated, Any

import msgspec
import typer

from layerpool.errors import LayerpoolError

DEFAULT_CLUSTER_PATH = Path(".layerpool/cluster.json")
CONNECT_TIMEOUT_S = 3.0
READ_TIMEOUT_S = 15.0

JsonOption = Annotated[bool, typer.Option("--json", help="Print JSON.")]
UrlOption = Annotated[
    list[str] | None,
    typer.Option("--url", envvar="LAYERPOOL_URL", help="A coordinator's URL. May be repeated."),
]
AdminKeyOption = Annotated[
    str | None, typer.Option("--key", envvar="LAYERPOOL_ADMIN_KEY", help="An admin key.")
]
ApiKeyOption = Annotated[
    str | None, typer.Option("--key", envvar="LAYERPOOL_API_KEY", help="An API key.")
]
ClusterOption = Annotated[
    Path | None,
    typer.Option(
        "--cluster",
        envvar="LAYERPOOL_CLUSTER",
        help="A cluster.json or access.json, or its directory. Supplies URLs and the key.",
        show_default=f"{DEFAULT_CLUSTER_PATH}, else this machine's coordinator",
    ),
]


class _CoordinatorEntry(msgspec.Struct):
    url: str
    pid: int | None = None


class _AccessFile(msgspec.Struct):
    url: str | None = None
    coordinators: dict[str, _CoordinatorEntry] = {}
    api_key: str | None = None
    admin_key: str | None = None


@dataclass(frozen=True)
class PoolAccess:
    urls: list[str]
    key: str

    def send_request(
        self, method: str, path: str, body: object = None, timeout_s: float = READ_TIMEOUT_S
    ) -> Any:
        """Return the JSON answer of the first coordinator that is available."""
        return asyncio.run(self._send_request(method, path, body, timeout_s))

    async def _send_request(self, method: str, path: str, body: object, timeout_s: float) -> Any:
        import aiohttp

        from layerpool.client import KeyedRequester, read_error_message

        errors = []
        timeout = aiohttp.ClientTimeout(connect=CONNECT_TIMEOUT_S, sock_read=timeout_s)
        requester = KeyedRequester(self.key)
        async with aiohttp.ClientSession(timeout=timeout) as session:
            for url in self.urls:
                try:
                    response = await requester.send_request(session, method, url, path, json=body)
                    async with response:
                        if response.status == 200:
                            return await response.json()
                        errors.append(f"{url}: {await read_error_message(response)}")
                        if response.status < 500:
                            raise LayerpoolError(errors[-1])
                except (aiohttp.ClientError, OSError) as error:
                    errors.append(f"{url}: {error}")
        raise LayerpoolError(f"no coordinator is available ({'; '.join(errors)})")


def find_pool(
    urls: list[str] | None, key: str | None, cluster_path: Path | None, is_admin: bool = True
) -> PoolAccess:
    """Return the pool's URLs and key, from the arguments or an access file.

    Explicit values win. The default file's key is never sent to a URL from elsewhere.
    """
    if cluster_path is not None or not urls:
        cluster_path = cluster_path or _find_default_access_file()
        file = _read_access_file(cluster_path)
        urls = urls or (
            [file.url] if file.url else [item.url for item in file.coordinators.values()]
        )
        key = key or (file.admin_key if is_admin else file.api_key)
    if not urls:
        raise LayerpoolError(f"{cluster_path} holds no URL; pass --url")
    if not key:
        variable = "LAYERPOOL_ADMIN_KEY" if is_admin else "LAYERPOOL_API_KEY"
        raise LayerpoolError(f"no key was found; pass --key or set {variable}")
    key = key.strip()
    if not (key.isascii() and key.isprintable()):
        raise LayerpoolError("the key has a character that no key has, such as a curly quote")
    for url in urls:
        if not url.startswith(("http://", "https://")):
            raise LayerpoolError(f"URL {url!r} must start with http:// or https://")
    urls = [url.partition("#")[0] for url in urls]  # the dashboard's address has a fragment
    return PoolAccess([url.rstrip("/").removesuffix("/v1") for url in urls], key)


def find_coordinator_directory(cluster_path: Path) -> Path:
    """Return the data directory of a coordinator that a `--cluster` value describes."""
    from layerpool.coordinator.state import STATE_FILE_NAME

    directory = cluster_path if cluster_path.is_dir() else cluster_path.parent
    if (directory / STATE_FILE_NAME).exists():
        return directory
    entries = _read_access_file(cluster_path).coordinators
    for name in sorted(entries, key=lambda name: entries[name].pid is None):  # running ones first
        if (directory / "hosts" / name / STATE_FILE_NAME).exists():
            return directory / "hosts" / name
    raise LayerpoolError(
        f"no coordinator's data directory is next to {cluster_path}; run this command on a "
        "coordinator's machine, with its --data-directory or --config"
    )


def _find_default_access_file() -> Path:
    """Return the file of `layerpool up` in this directory, or else of this user's coordinator.

    The file of a stopped `layerpool up` comes last.
    """
    from layerpool.coordinator.config import CONFIG_VARIABLE, load_coordinator_config
    from layerpool.coordinator.state import ACCESS_FILE_NAME

    if DEFAULT_CLUSTER_PATH.exists() and not _is_launcher_stopped(DEFAULT_CLUSTER_PATH.parent):
        return DEFAULT_CLUSTER_PATH
    config_path = os.environ.get(CONFIG_VARIABLE)
    config = load_coordinator_config(Path(config_path) if config_path else None, {})
    path = Path(config.data_directory) / ACCESS_FILE_NAME
    if not path.exists():
        if DEFAULT_CLUSTER_PATH.exists():
            return DEFAULT_CLUSTER_PATH
        raise LayerpoolError(
            f"neither {DEFAULT_CLUSTER_PATH} nor {path} exists; pass --cluster with a "
            "coordinator's data directory, or --url and --key"
        )
    return path


def _is_launcher_stopped(state_directory: Path) -> bool:
    """Return whether a launcher has run in `state_directory`, and has exited.

    The result is False if the directory only holds a copy of another machine's cluster.json.
    """
    from filelock import FileLock

    if not (state_directory / "launcher.json").exists():
        return False
    try:
        with FileLock(state_directory / "launcher.lock", timeout=0):
            return True
    except OSError:  # includes `filelock.Timeout`
        return False


def _read_access_file(path: Path) -> _AccessFile:
    if path.is_dir():
        path /= "access.json" if (path / "access.json").exists() else "cluster.json"
    try:
        data = path.read_bytes().removeprefix(codecs.BOM_UTF8)
        return msgspec.json.decode(data, type=_AccessFile)
    except FileNotFoundError:
        hint = "start a pool with `layerpool up`, or pass --cluster, or --url and --key"
        raise LayerpoolError(f"{path} does not exist; {hint}") from None
    except (OSError, msgspec.DecodeError) as error:
        raise LayerpoolError(f"cannot read {path}: {error}") from error
