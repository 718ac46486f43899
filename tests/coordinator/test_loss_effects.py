"""`loss_effect` counts only the memory that a recovery would use."""

from msgspec.structs import replace

from layerpool.coordinator.membership.node_directory import NodeRecord
from layerpool.coordinator.status.nodes import _describe_absent_node
from layerpool.coordinator.status.risks import _set_loss_effects
from tests.planner.pools import WEIGHT_BYTES, create_manifest


def test_draining_node_that_holds_only_copies_prevents_no_outage():
    node = replace(_describe_absent_node("owner", NodeRecord(), 0), survives_loss=True)
    owner = replace(node, state="serving", owned_layers=[0, 1], memory_limit_bytes=3 * WEIGHT_BYTES)
    standby = replace(node, name="standby", state="draining", memory_limit_bytes=4 * WEIGHT_BYTES)
    _set_loss_effects(create_manifest(2), [owner, standby])
    assert (owner.loss_effect, standby.loss_effect) == ("outage", "none")
