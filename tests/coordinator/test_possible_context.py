"""The longest request that can ever run follows from the stored records alone."""

import pytest

from layerpool.coordinator.membership.node_directory import NodeRecord
from layerpool.coordinator.membership.possible_context import PossibleContext
from layerpool.desktop.pool_limits import PoolLimits
from layerpool.protocol.plans import PipelineMembers, PoolLayout
from layerpool.scheduler.admission import OVERSIZED_TIMEOUT_S
from layerpool.settings import RUNTIME_ALLOWANCE_BYTES
from tests.leader.test_context_limit import MANIFEST

pytestmark = pytest.mark.unit

RECORD = NodeRecord(full_memory_bytes=16_400)  # alone it holds 3,072 tokens; two hold 7,200


def create_context(records, *pipelines, memory_gb=None):
    context = PossibleContext(MANIFEST)
    context.update_memory(
        0.0,
        PoolLayout(pipelines=dict(enumerate(pipelines))),
        records,
        PoolLimits(memory_gb=memory_gb),
    )
    return context


@pytest.mark.parametrize(
    ("other_record", "other_pipelines", "expected_count"),
    [
        (RECORD, [], 7200),  # it is off, or has not joined yet
        (RECORD, [PipelineMembers(("b",))], 3072),
        (RECORD, [PipelineMembers(("b",), is_dissolving=True)], 7200),
        (RECORD, [PipelineMembers(("b",), leaving_nodes=("b",))], 7200),
        (NodeRecord(), [], MANIFEST.max_context_tokens),
        (NodeRecord(is_origin=True), [], 3072),
    ],
)
def test_desktop_counts_for_each_pipeline_that_it_could_join(
    other_record, other_pipelines, expected_count
):
    records = {"a": RECORD, "b": other_record}
    context = create_context(records, PipelineMembers(("a",)), *other_pipelines)
    assert context.get_limits(0.0, 3072).possible_count == expected_count


def test_present_cap_of_the_pool_applies_to_desktops_that_are_off():
    records = {"a": NodeRecord(full_memory_bytes=10**9), "b": NodeRecord()}
    memory_gb = (RUNTIME_ALLOWANCE_BYTES + RECORD.full_memory_bytes) / 1e9
    assert create_context(records, memory_gb=memory_gb).get_limits(0.0, None).possible_count == 7200


def test_shortage_is_permanent_only_in_a_serving_pool_that_no_desktop_has_just_joined():
    context = create_context({"a": RECORD}, PipelineMembers(("a",)))
    assert not context.get_limits(OVERSIZED_TIMEOUT_S - 1, 3072).explain_permanent_shortage(3073)
    assert not context.get_limits(OVERSIZED_TIMEOUT_S, None).explain_permanent_shortage(3073)
    limits = context.get_limits(OVERSIZED_TIMEOUT_S, 2048)
    assert not limits.explain_permanent_shortage(3072)
    assert "3073 tokens" in limits.explain_permanent_shortage(3073)
