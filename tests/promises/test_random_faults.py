import json

import pytest

from tests.promises.__main__ import main

pytestmark = pytest.mark.long_running

KINDS = ["kill_owner_empty", "freeze_owner", "kill_leader_keep", "corrupt_weights"]


def test_promises_hold_through_random_faults(tmp_path):
    arguments = ["run", str(tmp_path), "--loopback", "--workers", "4", "--coordinators", "1"]
    arguments += ["--concurrency", "6", "--max-output-tokens", "100", "--fault-count", "4"]
    assert main([*arguments, "--kinds", *KINDS]) == 0
    summary = json.loads((tmp_path / "summary.json").read_text())
    assert summary["fault_count"] >= 4
    assert summary["outcomes"]["completed"] > 0
    assert summary["resume_count"] > 0
    assert summary["accounted_endings"]["done"] > 0
    assert summary["deletion_count"] > 0
