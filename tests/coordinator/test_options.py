"""Options of `layerpool coordinator` that it must refuse instead of reinterpreting."""

import subprocess
import sys

import pytest

pytestmark = pytest.mark.multiprocess


@pytest.mark.parametrize(
    ("options", "cause"),
    [
        (["--model", "a", "--model", "b"], "--model has the values 'a' and 'b'"),
        (["--model", "a", "--max-context-tokens", "32.000"], "32.000"),
    ],
)
def test_ambiguous_options_create_no_pool(tmp_path, options, cause):
    command = [sys.executable, "-m", "layerpool", "coordinator", *options]
    command += ["--data-directory", tmp_path / "state", "--no-discovery"]
    result = subprocess.run(command, capture_output=True, text=True, timeout=60)
    assert result.returncode != 0
    assert cause in result.stderr
    assert not (tmp_path / "state").exists()
