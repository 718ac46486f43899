"""The etcd child process of a coordinator."""

from __future__ import annotations

import asyncio
import contextlib
import errno
import json
import logging
import math
import os
import re
import shutil
import signal
import socket
import ssl
import subprocess
from collections.abc import AsyncIterator, Mapping
from pathlib import Path

import psutil

from layerpool.desktop.disk import find_remedy
from layerpool.desktop.operating_system import create_parent_death_hook
from layerpool.errors import LayerpoolError
from layerpool.security import certificates
from layerpool.security.authority import CertificateAuthority
from layerpool.security.credentials import create_tls_context
from layerpool.security.files import write_private_file
from layerpool.settings import Address
from layerpool.store.etcd_client import EtcdError
from layerpool.store.validation import MAX_COMMIT_BYTES

CLIENT_PORT_OFFSET = 2
PEER_PORT_OFFSET = 3
ELECTION_TIMEOUT_MS = 400
STOP_TIMEOUT_S = 2.0
VERSION_TIMEOUT_S = 30.0

EtcdVersion = tuple[int, ...]
# By minor version. A recovery rewrites etcd's files, so it must be tested with a further one first.
MIN_PATCH_VERSIONS: dict[EtcdVersion, int] = {
    (3, 4): 17,  # the JSON gateway of earlier releases fails on a response above 4 MiB
    (3, 5): 3,  # earlier releases can skip a committed entry after a crash
}
SUPPORTED_VERSIONS = " or ".join(
    f"{major}.{minor} (from {major}.{minor}.{patch})"
    for (major, minor), patch in MIN_PATCH_VERSIONS.items()
)

BINARY_VARIABLE = "LAYERPOOL_ETCD"

_MAX_LINE_BYTES = 2**20
_MAX_MESSAGE_LENGTH = 400
# bbolt reports damage by a panic or a fault, and etcd by a message that names the file's kind.
_DAMAGE_PATTERN = re.compile(
    r"^panic: |^unexpected fault |\b(wal|snap|snapshot|database|crc|checksum|corrupt|unmarshal)"
)

# Passed as environment variables, because etcd ignores unknown ones and the names differ between
# its releases.
_OPTIONS = {
    "election-timeout": ELECTION_TIMEOUT_MS,
    "heartbeat-interval": ELECTION_TIMEOUT_MS // 10,
    "pre-vote": "true",
    "initial-election-tick-advance": "false",
    # The check would refuse a learner while any member is down or was added in the last 5 s.
    "strict-reconfig-check": "false",
    "client-cert-auth": "true",
    "peer-client-cert-auth": "true",
    # A machine with several interfaces may connect from an address it does not advertise.
    "experimental-peer-skip-client-san-verification": "true",
    "auto-compaction-mode": "periodic",
    "auto-compaction-retention": "2m",
    # None: above a quota etcd grants no lease, without which no ledger could delete a request.
    # `StoreCapacity` bounds the size instead.
    "quota-backend-bytes": -1,
    # etcd keeps this many Raft entries in memory, plus 5,000 for members that lag.
    "snapshot-count": 1_000,
    "max-snapshots": 2,
    "max-wals": 2,
    "max-request-bytes": MAX_COMMIT_BYTES + 2**20,
    "logger": "zap",
    "log-outputs": "stderr",
    "log-level": "error",
}

logger = logging.getLogger(__name__)


def get_client_url(node_address: Address) -> str:
    return f"https://{node_address.host}:{node_address.port + CLIENT_PORT_OFFSET}"


def get_peer_url(node_address: Address) -> str:
    return f"https://{node_address.host}:{node_address.port + PEER_PORT_OFFSET}"


def find_etcd_binary() -> str:
    name = os.environ.get(BINARY_VARIABLE, "etcd")
    path = shutil.which(name)
    if path is None:
        raise LayerpoolError(
            f"a replicated pool needs etcd {SUPPORTED_VERSIONS}, but {name!r} "
            "is not an executable on PATH; install it (Debian: etcd-server) or set LAYERPOOL_ETCD "
            "to its path"
        )
    return path


def read_supported_version(binary: str) -> EtcdVersion:
    """Return the version of `binary`. Raise `LayerpoolError` if it is not supported."""
    try:
        output = subprocess.run(
            [binary, "--version"],
            env=_create_environment({}),
            stdin=subprocess.DEVNULL,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            timeout=VERSION_TIMEOUT_S,
        ).stdout.decode(errors="replace")
    except (OSError, subprocess.TimeoutExpired) as error:
        raise LayerpoolError(f"cannot run `{binary} --version`: {error}") from error
    match = re.search(r"^etcd Version: (\d+)\.(\d+)\.(\d+)", output, re.MULTILINE)
    if match is None:
        raise LayerpoolError(f"`{binary} --version` printed no etcd version: {output[:200]!r}")
    version = tuple(map(int, match.groups()))
    if version[2] < MIN_PATCH_VERSIONS.get(version[:2], math.inf):
        raise LayerpoolError(
            f"a replicated pool needs etcd {SUPPORTED_VERSIONS}, but {binary} "
            f"is {format_version(version)}; install a supported one, or set LAYERPOOL_ETCD to its "
            "path"
        )
    return version


class EtcdProcess:
    def __init__(
        self,
        data_directory: Path,
        name: str,
        listen_host: str,
        address: Address,
        authority: CertificateAuthority,
    ) -> None:
        self.directory = data_directory / "etcd"
        self._binary = find_etcd_binary()
        self.version = read_supported_version(self._binary)
        self._process: asyncio.subprocess.Process | None = None
        self._output_task: asyncio.Task[None] | None = None
        self._last_error = ""
        self._has_fatal_error = False
        try:
            listen_address = Address(socket.gethostbyname(listen_host), address.port)
        except OSError as error:
            raise LayerpoolError(f"cannot resolve --host {listen_host}: {error}") from error

        key_pem, public_key_pem = certificates.generate_key()
        # The JSON gateway connects to the member's own listen address.
        hosts = tuple({address.host, listen_address.host, "127.0.0.1"})
        certificate_pem = authority.issue_certificate(
            (name,), public_key_pem, certificates.NO_EXPIRY, hosts
        )
        key_path, authority_path = data_directory / "etcd.pem", data_directory / "etcd-ca.pem"
        write_private_file(key_path, (key_pem + certificate_pem).encode())
        write_private_file(authority_path, authority.certificate_pem.encode())
        self.client_context = create_tls_context(authority.certificate_pem)
        self.client_context.minimum_version = ssl.TLSVersion.TLSv1_2  # the maximum of etcd 3.4
        self.client_context.load_cert_chain(key_path)

        files = {"cert-file": key_path, "key-file": key_path, "trusted-ca-file": authority_path}
        self._options = {
            **_OPTIONS,
            **files,
            **{f"peer-{option}": path for option, path in files.items()},
            "name": name,
            "data-dir": self.directory,
            "listen-client-urls": get_client_url(listen_address),
            "listen-peer-urls": get_peer_url(listen_address),
            "advertise-client-urls": get_client_url(address),
            "initial-advertise-peer-urls": get_peer_url(address),
        }

    @property
    def pid(self) -> int | None:
        """None unless the process is running."""
        process = self._process
        return process.pid if process is not None and process.returncode is None else None

    @property
    def is_suspended(self) -> bool:
        with contextlib.suppress(psutil.NoSuchProcess):
            return (pid := self.pid) is not None and psutil.Process(pid).status() == "stopped"
        return False

    @property
    def is_interrupted(self) -> bool:
        """Whether SIGINT has ended it, as Ctrl-C does with the coordinator's process group."""
        return self._process is not None and self._process.returncode == -signal.SIGINT

    @property
    def has_rejected_data(self) -> bool:
        """Whether the process has exited with a fatal error that only damage to its data explains.

        A recovery then gives up the writes that only this member has, so an unknown error is none.
        """
        message = self._last_error.lower()
        system_errors = ["out of memory", *(os.strerror(code).lower() for code in errno.errorcode)]
        system_errors.remove(os.strerror(errno.ENOENT).lower())
        has_other_cause = any(text in message for text in (*system_errors, "version", "downgrade"))
        return (
            self._has_fatal_error and bool(_DAMAGE_PATTERN.search(message)) and not has_other_cause
        )

    @contextlib.asynccontextmanager
    async def suspend_process(self) -> AsyncIterator[None]:
        """Keep the files of the running process unchanged during the block."""
        if self._process is None or self.pid is None:
            raise EtcdError(f"etcd exited: {self.describe_exit()}")
        self._process.send_signal(signal.SIGSTOP)
        try:
            while self.pid is not None and not self.is_suspended:
                await asyncio.sleep(0.005)
            yield
        finally:
            with contextlib.suppress(ProcessLookupError):
                self._process.send_signal(signal.SIGCONT)

    def describe_exit(self) -> str:
        """Return why the stopped process has exited, and what to do."""
        cause = self._last_error or "it printed no error, so it was probably killed"
        return "; ".join(filter(None, [cause, find_remedy(cause)]))

    async def start_process(self, options: dict[str, str]) -> None:
        self.directory.mkdir(mode=0o700, exist_ok=True)
        self._last_error, self._has_fatal_error = "", False
        self._process = await asyncio.create_subprocess_exec(
            self._binary,
            env=_create_environment({**self._options, **options}),
            stdin=asyncio.subprocess.DEVNULL,
            stdout=asyncio.subprocess.DEVNULL,
            stderr=asyncio.subprocess.PIPE,
            preexec_fn=create_parent_death_hook(),
            limit=_MAX_LINE_BYTES,
        )
        assert self._process.stderr is not None
        self._output_task = asyncio.create_task(self._read_output(self._process.stderr))

    async def stop_process(self, is_graceful: bool = False) -> None:
        """Stop the etcd process, and wait for the end of its output.

        A graceful stop lets a leader hand over without an election.
        """
        if self._process is None:
            return
        with contextlib.suppress(ProcessLookupError):
            try:
                if is_graceful:
                    self._process.terminate()
                    with contextlib.suppress(TimeoutError):
                        await asyncio.wait_for(self._process.wait(), STOP_TIMEOUT_S)
            finally:
                self._process.kill()
        await self._process.wait()
        if self._output_task is not None:
            await self._output_task
        self._process = None

    async def _read_output(self, stream: asyncio.StreamReader) -> None:
        async for content in stream:
            line = content.decode(errors="replace").rstrip()
            logger.debug("etcd: %s", line)
            if not self._has_fatal_error and (error := parse_error_line(line)):
                self._last_error, self._has_fatal_error = error


def parse_error_line(line: str) -> tuple[str, bool] | None:
    """Return a line's message without its stack trace, and whether it ends the process."""
    if line.startswith(("panic: ", "fatal error: ", "unexpected fault ")):  # from Go's runtime
        return line[:_MAX_MESSAGE_LENGTH], True
    try:
        record = json.loads(line)
        message = ": ".join(str(record[key]) for key in ("msg", "error") if key in record)
        return message[:_MAX_MESSAGE_LENGTH], record["level"] in ("fatal", "panic")
    except (ValueError, LookupError, TypeError):
        match = re.search(r" ([CE]) \| (.+)", line)  # the format of etcd 3.4's older logger
        return (match[2][:_MAX_MESSAGE_LENGTH], match[1] == "C") if match else None


def format_version(version: EtcdVersion) -> str:
    return ".".join(map(str, version))


def _create_environment(options: Mapping[str, object]) -> dict[str, str]:
    environment = {key: value for key, value in os.environ.items() if key in ("PATH", "TZ")}
    for option, value in options.items():
        environment["ETCD_" + option.upper().replace("-", "_")] = str(value)
    environment["GOMAXPROCS"] = "4"
    return environment
