"""Removes secrets from the command line, which every local account can read."""

import os
import sys

SECRET_OPTIONS = ("--join", "--key")
PLACEHOLDER = "HIDDEN"


def redact_arguments(arguments: list[str]) -> list[str]:
    redacted = []
    for previous, argument in zip(["", *arguments], arguments, strict=False):
        option, separator, _ = argument.partition("=")
        if previous in SECRET_OPTIONS:
            argument = PLACEHOLDER
        elif separator and option in SECRET_OPTIONS:
            argument = f"{option}={PLACEHOLDER}"
        redacted.append(argument)
    return redacted


def hide_secret_arguments() -> None:
    redacted = redact_arguments(sys.orig_argv)
    if redacted != sys.orig_argv:
        os.environ["SPT_NOENV"] = "1"  # otherwise setproctitle overwrites /proc/PID/environ too
        import setproctitle

        process_name = setproctitle.getthreadtitle()
        setproctitle.setproctitle(" ".join(redacted).encode(errors="replace").decode())
        setproctitle.setthreadtitle(process_name)  # `killall` and `top` use this name
