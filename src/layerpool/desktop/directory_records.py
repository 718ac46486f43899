"""Locates the files that describe a data directory from outside its disk."""

import hashlib
import os
from pathlib import Path

from platformdirs import user_state_path


def get_record_path(record_directory_name: str, data_directory: Path) -> Path:
    """Symbolic links stay unresolved, because they can be on the absent disk."""
    digest = hashlib.sha256(os.fsencode(os.path.abspath(data_directory))).hexdigest()
    return user_state_path("layerpool", appauthor=False) / record_directory_name / digest[:16]
