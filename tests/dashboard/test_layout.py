"""Rendering of states that a small real pool does not hold still in, on a fake backend."""

import msgspec
import pytest

from layerpool.protocol.plans import Stage
from layerpool.protocol.status import LayerMove
from tests.dashboard.actions import expect, get_node_row, sign_in, wait_for_refresh
from tests.gateway.conftest import admin_key, gateway, start_gateway, store  # noqa: F401
from tests.gateway.fakes import MARKUP_NODE_NAME

COUNT_MUTATIONS = """() => {
  window.mutationCount = 0;
  new MutationObserver((records) => (window.mutationCount += records.length)).observe(
    document.getElementById("nodes"),
    { subtree: true, childList: true, attributes: true, characterData: true });
}"""


def enlarge_status(status, node_count, pipeline_count):
    """Give `status` 80 layers, and copies of its first node and pipeline."""
    node, pipeline = status.nodes[0], status.pipelines[0]
    status.layer_count, status.nodes, status.pipelines = 80, [], []
    for pipeline_id in range(pipeline_count):
        names = [f"desk-{index:03d}" for index in range(pipeline_id, node_count, pipeline_count)]
        stages = [
            Stage(name, 80 * index // len(names), 80 * (index + 1) // len(names))
            for index, name in enumerate(names)
        ]
        cutovers = [
            msgspec.structs.replace(pipeline.cutovers[0], pipeline_id=pipeline_id, epoch=epoch)
            for epoch in range(50)
        ]
        status.pipelines.append(
            msgspec.structs.replace(
                pipeline, pipeline_id=pipeline_id, stages=stages, cutovers=cutovers
            )
        )
        status.nodes += [
            msgspec.structs.replace(
                node, name=stage.node, pipeline_id=pipeline_id, owned_layers=list(stage.layers)
            )
            for stage in stages
        ]


@pytest.fixture
async def status(gateway):  # noqa: F811
    """The status that `gateway` returns. Tests change it in place."""
    status = await gateway.backend.get_status()

    async def get_status():
        return status

    gateway.backend.get_status = get_status
    return status


@pytest.fixture
async def dashboard(page, status, gateway, admin_key):  # noqa: F811
    await sign_in(page, gateway.url, admin_key)
    return page


async def test_ranges_during_a_move(dashboard, status):
    status.layer_count = 16
    status.nodes[0].owned_layers = [0, 1, 2, 3, *range(9, 16)]
    cutovers = status.pipelines[0].cutovers
    moves = (LayerMove(11, 12, MARKUP_NODE_NAME, "desk-1"), LayerMove(0, 4, "a", "b", "prompt"))
    cutovers.append(msgspec.structs.replace(cutovers[0], epoch=3, moves=moves))
    cutovers[0] = msgspec.structs.replace(cutovers[0], moved_layer_count=11)
    row = get_node_row(dashboard, "desk-1")
    await expect(row.locator(".computes")).to_have_text("0\u20133, 9\u201315")
    await expect(row.locator(".decode")).to_have_count(2)
    for text in (
        "11 layers",
        f"layer 11: {MARKUP_NODE_NAME} → desk-1",
        "layers 0\u20133 (prompts): a → b",
        f"{MARKUP_NODE_NAME} slowed to 30%",
    ):
        await expect(dashboard.locator("#moves")).to_contain_text(text)
    await expect(dashboard.locator("#transfers")).to_contain_text("weights of layer 6")
    assert await dashboard.locator("img").count() == 0


async def test_narrow_window(dashboard):
    await dashboard.set_viewport_size({"width": 390, "height": 800})
    await wait_for_refresh(dashboard)
    row = get_node_row(dashboard, "desk-1")
    for selector in (".name", ".state", ".computes", ".strip"):
        box = await row.locator(selector).bounding_box()
        assert 0 <= box["x"] < box["x"] + box["width"] <= 390
    assert (await dashboard.locator("#gap text").first.bounding_box())["height"] >= 12
    for name, selector in (("Pool", "#nodes tr"), ("Keys", "#keys strong"), ("Chat", "textarea")):
        await dashboard.get_by_role("link", name=name).click()
        await expect(dashboard.locator(selector).first).to_be_visible()
        assert await dashboard.evaluate("document.documentElement.scrollWidth") <= 390


async def test_refresh_of_a_large_pool_changes_only_what_differs(dashboard, status):
    enlarge_status(status, 300, 18)
    await expect(dashboard.locator("#nodes tr")).to_have_count(318)
    await get_node_row(dashboard, "desk-000").locator("strong").select_text()
    await dashboard.evaluate(COUNT_MUTATIONS)
    status.nodes[7].speed = 0.5
    await wait_for_refresh(dashboard)
    assert await dashboard.evaluate("mutationCount") == 2  # the bar's width and its label

    status.nodes[0].pipeline_id = 17
    await expect(dashboard.locator("#nodes strong").first).to_have_text("desk-018")
    assert await dashboard.evaluate("getSelection().toString()") == "desk-000"

    await dashboard.get_by_label("Filter desktops").fill("DESK-29")
    await expect(dashboard.locator("#nodes strong")).to_have_count(10)
    next(node for node in status.nodes if node.name == "desk-295").is_degraded = True
    await dashboard.get_by_label("Needs attention").check()
    await expect(dashboard.locator("#nodes strong")).to_have_text(["desk-295"])


async def test_desktop_on_both_routes(dashboard, status):
    status.pipelines[0].prompt_stages = [Stage(MARKUP_NODE_NAME, 0, 3), Stage("desk-1", 3, 8)]
    status.nodes[0].owned_layers = list(range(8))
    computes = get_node_row(dashboard, "desk-1").locator(".computes")
    await expect(computes).to_have_text("0\u20134 prompts 3\u20137")
