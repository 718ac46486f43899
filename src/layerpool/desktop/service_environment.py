"""The environment variables that a service needs in order to behave like the same command."""

import os
import re
from collections.abc import Mapping
from pathlib import Path

# layerpool's own, and those that it reads through its libraries.
_RELEVANT_PATTERN = re.compile(
    r"(LAYERPOOL|HF|HUGGINGFACE|HUGGING_FACE)_.+|XDG_(DATA|CACHE)_HOME|TZ|TMPDIR|PYTHONPATH"
    r"|LD_LIBRARY_PATH|SSL_CERT_(FILE|DIR)|REQUESTS_CA_BUNDLE|(?i:(https?|all|no)_proxy)"
)
_SECRET_NAME_PATTERN = re.compile(r".+_(TOKEN|KEY)")
_URL_WITH_PASSWORD_PATTERN = re.compile(r"([^/]+|[^/]*:.*)@.+", re.DOTALL)
_PATH_NAME_PATTERN = re.compile(
    r".+_(CONFIG|FILE|DIR|HOME|CACHE|BUNDLE|PROFILE|PATH)|TMPDIR|PYTHONPATH"
)


def select_environment(environment: Mapping[str, str]) -> tuple[dict[str, str], list[str]]:
    """Return the variables to keep, with absolute paths, and the names of omitted secrets."""
    variables, secret_names = {}, []
    for name, value in sorted(environment.items()):
        if not value or not _RELEVANT_PATTERN.fullmatch(name):
            continue
        if _PATH_NAME_PATTERN.fullmatch(name):
            paths = value.split(os.pathsep) if name.endswith("PATH") else [value]
            variables[name] = os.pathsep.join(str(Path(p).expanduser().absolute()) for p in paths)
        elif _SECRET_NAME_PATTERN.fullmatch(name) or _URL_WITH_PASSWORD_PATTERN.fullmatch(value):
            secret_names.append(name)
        else:
            variables[name] = value
    return variables, secret_names
