"""systemd units for workers and coordinators."""

import math
from collections.abc import Sequence

from layerpool.desktop.config import WorkerConfig

STOP_TIMEOUT_SLACK_S = 10
DEFAULT_CPU_WEIGHT = 100
WEIGHT_RATIO_PER_NICE_LEVEL = 1.25  # in the Linux scheduler


def quote_argument(argument: str) -> str:
    """Quote for ExecStart, where % starts a specifier and $ a variable."""
    escaped = argument.translate(
        str.maketrans({"\\": "\\\\", '"': '\\"', "\n": "\\n", "\r": "\\r", "%": "%%", "$": "$$"})
    )
    needs_quotes = escaped == "" or any(
        character.isspace() or character in "\\';" for character in escaped
    )
    return f'"{escaped}"' if needs_quotes else escaped


def _format_unit(
    role: str, command: Sequence[str], account: str | None, service_lines: Sequence[str]
) -> str:
    """`account` is None for a unit of the user's own service manager."""
    lines = ["[Unit]", f"Description=layerpool {role}", "StartLimitIntervalSec=0"]
    if account is not None:
        lines += ["Wants=network-online.target", "After=network-online.target"]
    lines += [
        "",
        "[Service]",
        "Type=exec",
        "ExecStart=" + " ".join(map(quote_argument, command)),
        *([] if account is None else [f"User={account}"]),
        "Restart=always",
        "RestartSec=2",
        "KillMode=mixed",
        "UMask=0077",
        "NoNewPrivileges=yes",
        "LimitNOFILE=65536",
        *service_lines,
        "",
        "[Install]",
        "WantedBy=" + ("default.target" if account is None else "multi-user.target"),
    ]
    return "\n".join(lines) + "\n"


def format_coordinator_unit(command: Sequence[str], account: str | None) -> str:
    return _format_unit("coordinator", command, account, [])


def format_worker_unit(command: Sequence[str], account: str | None, config: WorkerConfig) -> str:
    cpu_weight = max(1, round(DEFAULT_CPU_WEIGHT / WEIGHT_RATIO_PER_NICE_LEVEL**config.nice))
    service_lines = [
        f"TimeoutStopSec={math.ceil(config.shutdown_timeout_s) + STOP_TIMEOUT_SLACK_S}",
        "# Niceness applies only within a cgroup. This weight is relative to the user's programs.",
        "Slice=-.slice",
        f"CPUWeight={cpu_weight}",
        "# If memory runs out, the kernel kills the worker before the user's programs.",
        "OOMScoreAdjust=800",
    ]
    return _format_unit("worker", command, account, service_lines)
