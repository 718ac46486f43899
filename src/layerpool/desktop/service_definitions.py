"""Service definitions for systemd, launchd and the Windows Task Scheduler."""

import json
import math
import plistlib
import re
import subprocess
from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from urllib.parse import quote
from xml.sax.saxutils import escape

from layerpool.desktop.priority import get_cpu_weight
from layerpool.errors import LayerpoolError
from layerpool.security.interface import Role

STOP_TIMEOUT_SLACK_S = 10
FILE_DESCRIPTOR_LIMIT = 65536
POLKIT_RULE_PATH = "/etc/polkit-1/rules.d/60-layerpool-keep-awake-{account}.rules"

_POLKIT_RULE = (
    "polkit.addRule(function (action, subject) {{ "
    "if (action.id == 'org.freedesktop.login1.inhibit-block-sleep' && subject.user == {account}) "
    "return polkit.Result.YES; }});"
)

# A task has no environment of its own, so the interpreter sets it before it runs the module.
_WINDOWS_SCRIPT = (
    "import os, runpy; os.environ.update({environment!a}); "
    "runpy.run_module('layerpool', run_name='__main__')"
)
# The repetition restarts a task that has exited; a running one ignores it.
_WINDOWS_TASK = """\
<Task version="1.2" xmlns="http://schemas.microsoft.com/windows/2004/02/mit/task">
  <RegistrationInfo><Description>layerpool {role}</Description></RegistrationInfo>
  <Triggers>
    <{trigger}><Repetition><Interval>PT1M</Interval></Repetition>{trigger_user}</{trigger}>
  </Triggers>
  <Principals>
    <Principal id="Author"><UserId>{account}</UserId><LogonType>{logon}</LogonType></Principal>
  </Principals>
  <Settings>
    <MultipleInstancesPolicy>IgnoreNew</MultipleInstancesPolicy>
    <DisallowStartIfOnBatteries>false</DisallowStartIfOnBatteries>
    <StopIfGoingOnBatteries>false</StopIfGoingOnBatteries>
    <ExecutionTimeLimit>PT0S</ExecutionTimeLimit>
    <Priority>5</Priority>
  </Settings>
  <Actions Context="Author">
    <Exec><Command>{command}</Command><Arguments>{arguments}</Arguments></Exec>
  </Actions>
</Task>
"""


@dataclass(frozen=True)
class Service:
    role: Role
    interpreter: str
    arguments: Sequence[str]  # of `layerpool`
    environment: Mapping[str, str]
    account: str
    is_user_service: bool  # runs in the account's login session, and needs no administrator
    niceness: int = 0
    shutdown_timeout_s: float = 20.0
    required_mount_path: str | None = None  # its file system must be mounted before the start
    keep_awake: bool = False

    @property
    def command(self) -> list[str]:
        return [self.interpreter, "-P", "-m", "layerpool", *self.arguments]

    @property
    def stop_timeout_s(self) -> int:
        return math.ceil(self.shutdown_timeout_s) + STOP_TIMEOUT_SLACK_S


def _quote_systemd_value(value: str) -> str:
    """Quote one word of a unit, in which % starts a specifier."""
    escaped = value.translate(
        str.maketrans({"\\": "\\\\", '"': '\\"', "\n": "\\n", "\r": "\\r", "%": "%%"})
    )
    return f'"{escaped}"' if re.search(r"^$|[\s\\';]", escaped) else escaped


def _format_systemd_command(words: Sequence[str]) -> str:
    return " ".join(_quote_systemd_value(word).replace("$", "$$") for word in words)


def _list_polkit_lines(account: str) -> list[str]:
    """Return the lines of a systemd unit that install the polkit rule for `keep_awake`.

    With the prefix `+` a command runs as root, so it runs no code that `account` can change.
    """
    path = POLKIT_RULE_PATH.format(account=quote(account, safe=""))
    rule = _POLKIT_RULE.format(account=json.dumps(account))
    script = 'umask 022 && printf "%s\\n" "$1" > "$2"'
    return [
        "# keep_awake: outside a login session, blocking sleep needs this polkit rule.",
        "ExecStartPre=-+" + _format_systemd_command(["/bin/sh", "-c", script, "sh", rule, path]),
        "ExecStopPost=-+" + _format_systemd_command(["/bin/rm", "-f", path]),
    ]


def format_systemd_unit(service: Service) -> str:
    lines = ["[Unit]", f"Description=layerpool {service.role}", "StartLimitIntervalSec=0"]
    if not service.is_user_service:
        lines += ["Wants=network-online.target", "After=network-online.target"]
    if service.required_mount_path:
        lines.append("RequiresMountsFor=" + _quote_systemd_value(service.required_mount_path))
    lines += [
        "",
        "[Service]",
        "Type=exec",
        "ExecStart=" + _format_systemd_command(service.command),
        *(
            "Environment=" + _quote_systemd_value("=".join(item))
            for item in service.environment.items()
        ),
        *([] if service.is_user_service else [f"User={service.account}"]),
        "Restart=always",
        "RestartSec=2",
        "KillMode=mixed",
        "UMask=0077",
        "NoNewPrivileges=yes",
        f"LimitNOFILE={FILE_DESCRIPTOR_LIMIT}",
    ]
    if service.role == "worker":
        lines += [
            f"TimeoutStopSec={service.stop_timeout_s}",
            "# Niceness applies only within a cgroup. This weight is relative to other programs.",
            "Slice=-.slice",
            f"CPUWeight={get_cpu_weight(service.niceness)}",
            "# If memory runs out, the kernel kills the worker before the user's programs.",
            "OOMScoreAdjust=800",
        ]
    if service.keep_awake and not service.is_user_service:
        lines += _list_polkit_lines(service.account)
    target = "default.target" if service.is_user_service else "multi-user.target"
    return "\n".join([*lines, "", "[Install]", f"WantedBy={target}", ""])


def format_launchd_job(service: Service) -> str:
    job = {
        "Label": f"layerpool.{service.role}",
        "ProgramArguments": service.command,
        "EnvironmentVariables": dict(service.environment),
        "KeepAlive": True,
        "ExitTimeOut": service.stop_timeout_s,
        "Umask": 0o077,
        "ProcessType": "Interactive",  # other types are throttled; the worker sets its niceness
    }
    if not service.is_user_service:
        job["UserName"] = service.account
    return plistlib.dumps(job).decode()


def format_windows_task(service: Service) -> str:
    """Return ASCII, so that the encoding which a shell gives a redirected output is irrelevant."""
    script = _WINDOWS_SCRIPT.format(environment=dict(service.environment))
    arguments = subprocess.list2cmdline(["-P", "-c", script, *service.arguments])
    if match := re.search(r"%\w+%", arguments):
        raise LayerpoolError(f"the Task Scheduler would expand {match[0]}; use a value without it")
    account, is_user_service = escape(service.account), service.is_user_service
    task = _WINDOWS_TASK.format(
        role=service.role,
        trigger="LogonTrigger" if is_user_service else "BootTrigger",
        trigger_user=f"<UserId>{account}</UserId>" if is_user_service else "",
        account=account,
        logon="InteractiveToken" if is_user_service else "S4U",
        command=escape(re.sub(r"python\.exe$", "pythonw.exe", service.interpreter)),  # no console
        arguments=escape(arguments),
    )
    return task.encode("ascii", "xmlcharrefreplace").decode()
