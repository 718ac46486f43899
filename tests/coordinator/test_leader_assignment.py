from collections import Counter

import pytest

from layerpool.coordinator.storage.control_state import ControlState, format_claim
from layerpool.protocol.plans import PipelineMembers, PoolLayout
from layerpool.settings import Address

NAMES = list("abcd")


def create_state(pipeline_count, ledger_name):
    pipelines = {index: PipelineMembers(()) for index in range(pipeline_count)}
    return ControlState(
        layout=PoolLayout(pipelines=pipelines),
        coordinators=dict.fromkeys(NAMES, Address("127.0.0.1", 1)),
        ledger=ledger_name and (format_claim(ledger_name, 1), 1),
    )


@pytest.mark.parametrize(("ledger_name", "expected_name"), [("c", "c"), (None, "a")])
def test_coordinator_of_the_ledger_leads_fewer_pipelines(ledger_name, expected_name):
    counts = Counter(create_state(14, ledger_name).assign_leaders(lambda _: NAMES).values())
    assert counts == dict.fromkeys(NAMES, 4) | {expected_name: 2}


def test_small_pool_ignores_the_ledger():
    assert create_state(4, "a").assign_leaders(lambda _: NAMES) == dict(enumerate(NAMES))
