"""The coordinator's configuration file. Command-line options use the same names."""

import dataclasses
from pathlib import Path
from typing import Annotated

import msgspec

from layerpool.configuration import ConfigurationError, check_host_names, load_config
from layerpool.desktop.config import get_default_data_directory
from layerpool.desktop.network import get_default_host
from layerpool.settings import (
    DEFAULT_COORDINATOR_PORT,
    DEFAULT_HTTP_PORT,
    Address,
    CutoverMode,
    PoolSettings,
    StandbyMode,
)

CONFIG_VARIABLE = "LAYERPOOL_COORDINATOR_CONFIG"
_PATH_KEYS = (
    *("data_directory", "https_certificate", "https_key"),
    *("etcd_authority", "etcd_certificate", "etcd_key"),
)

Count = Annotated[int, msgspec.Meta(ge=1)]
Seconds = Annotated[float, msgspec.Meta(gt=0, le=86400)]


class CoordinatorConfig(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    name: str | None = None
    data_directory: str = msgspec.field(
        default_factory=lambda: get_default_data_directory("coordinator")
    )
    model: str | None = None
    max_context_tokens: Annotated[int, msgspec.Meta(ge=2)] | None = None
    host: str = "0.0.0.0"
    advertise_host: str | None = None
    port: Annotated[int, msgspec.Meta(ge=1, le=65532)] = DEFAULT_COORDINATOR_PORT
    http_port: Annotated[int, msgspec.Meta(ge=1, le=65535)] = DEFAULT_HTTP_PORT
    https_certificate: str | None = None
    https_key: str | None = None
    https_names: tuple[
        Annotated[str, msgspec.Meta(pattern=r"^[\w-]{1,63}(\.[\w-]{1,63})*\Z")], ...
    ] = ()
    # Gains: clients need no authority file. Off because keys and prompts then cross the LAN
    # unencrypted. Turn it on behind a proxy that terminates TLS. See journal/https.md.
    plain_http: bool = False
    discovery: bool = True
    # Gains: with three coordinators the pool survives the loss of one. Off because it needs etcd
    # and three machines with fixed addresses. Turn it on where a coordinator can be switched off.
    # See journal/etcd-membership.md.
    replicated: bool = False
    join: str | None = None
    coordinators: tuple[str, ...] = ()
    lost_coordinators: tuple[str, ...] = ()
    etcd_endpoints: tuple[str, ...] = ()
    etcd_authority: str | None = None
    etcd_certificate: str | None = None
    etcd_key: str | None = None
    # The fields of `PoolSettings`; None selects its default.
    pipeline_count: Count | None = None
    standby_mode: StandbyMode | None = None
    cutover_mode: CutoverMode | None = None
    prefix_reuse: bool | None = None
    speculation: bool | None = None
    draft_model: str | None = None
    min_worker_count: Count | None = None
    failure_timeout_s: Seconds | None = None
    stall_timeout_s: Seconds | None = None
    max_waiting_requests: Count | None = None
    request_retention_s: Annotated[float, msgspec.Meta(ge=60, le=86400)] | None = None
    result_retention_days: Annotated[float, msgspec.Meta(ge=0.001, le=3650)] | None = None

    def __post_init__(self) -> None:
        check_host_names(host=self.host, advertise_host=self.advertise_host)
        if self.https_key and not self.https_certificate:
            raise ValueError("https_key needs https_certificate")
        if self.etcd_key and not self.etcd_certificate:
            raise ValueError("etcd_key needs etcd_certificate")
        if self.replicated and self.etcd_endpoints:
            raise ValueError("replicated and etcd_endpoints exclude each other")
        if self.draft_model is not None and self.speculation is False:
            raise ValueError("draft_model needs speculation")
        if self.port <= self.http_port <= self.port + 3:
            raise ValueError(f"http_port {self.http_port} is within port to port + 3")

    @property
    def local_host(self) -> str:
        """The address at which a process on this machine reaches the coordinator."""
        return "127.0.0.1" if self.host == "0.0.0.0" else self.host

    def get_advertised_address(self) -> Address:
        default_host = get_default_host() if self.host == "0.0.0.0" else self.host
        return Address(self.advertise_host or default_host, self.port)

    def get_pool_settings(self) -> PoolSettings:
        names = [field.name for field in dataclasses.fields(PoolSettings)]
        return PoolSettings(
            **{name: getattr(self, name) for name in names if getattr(self, name, None) is not None}
        )


def load_coordinator_config(
    config_path: Path | None, options: dict[str, object]
) -> CoordinatorConfig:
    try:
        return load_config(
            CoordinatorConfig,
            config_path,
            options,
            _PATH_KEYS,
            path_or_name_keys=["model", "draft_model"],
        )
    except msgspec.ValidationError as error:
        raise ConfigurationError(f"invalid options: {error}".replace("`$.", "`")) from error
