"""Rendering of states that a small real pool does not hold still in, on a fake backend."""

import msgspec
import pytest

from layerpool.cli.tables import _create_switch_row
from layerpool.desktop.pool_limits import PoolLimits
from layerpool.desktop.schedule import ScheduleWindow
from layerpool.gateway.keys.api_keys import ApiKeys
from layerpool.protocol.plans import Stage, create_stages
from layerpool.protocol.status import Diagnosis, LayerMove, SwitchStatus
from tests.dashboard.actions import expect, get_node_row, sign_in, wait_for_refresh
from tests.gateway.conftest import admin_key, gateway, start_gateway, store  # noqa: F401
from tests.gateway.fakes import MARKUP_NODE_NAME, wait_until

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
    await expect(dashboard.locator("#nodes tr")).to_have_count(50)
    await dashboard.get_by_role("button", name="Show all").click()
    await expect(dashboard.locator("#nodes tr")).to_have_count(300)
    await get_node_row(dashboard, "desk-000").locator("strong").select_text()
    await dashboard.mouse.move(0, 0)
    await dashboard.evaluate(COUNT_MUTATIONS)
    status.nodes[7].speed = 0.5
    await wait_for_refresh(dashboard)
    assert await dashboard.evaluate("mutationCount") == 2  # the bar's width and its label

    status.nodes[0].pipeline_id = 17
    await expect(dashboard.locator("#nodes .name").first).to_have_text("desk-000 pipeline 17")
    assert await dashboard.evaluate("getSelection().toString()") == "desk-000"

    await dashboard.get_by_label("Filter desktops").fill("pipeline 1")
    await expect(dashboard.locator("#nodes strong")).to_have_count(17)
    await dashboard.get_by_label("Filter desktops").fill("DESK-29")
    await expect(dashboard.locator("#nodes strong")).to_have_count(10)
    next(node for node in status.nodes if node.name == "desk-295").is_degraded = True
    await dashboard.get_by_label("Needs attention").check()
    await expect(dashboard.locator("#nodes strong")).to_have_text(["desk-295"])


async def test_version_fits_beside_the_name_on_a_phone(dashboard, status):
    await dashboard.set_viewport_size({"width": 390, "height": 800})
    status.nodes[0].version = "0.4.0"
    await expect(get_node_row(dashboard, "desk-1").locator(".name")).to_have_text("desk-1 v0.4.0")
    assert await dashboard.evaluate("document.documentElement.scrollWidth") <= 390


async def test_busy_and_scheduled_desktops_and_the_pool_limits(dashboard, status, gateway):  # noqa: F811
    window = ScheduleWindow("08:00", "18:00", ("mon", "tue"), paused=True)
    gateway.backend.pool_limits = PoolLimits(cpu_fraction=0.5, schedule=(window,))
    busy, scheduled = status.nodes
    busy.is_yielding = True
    scheduled.state, scheduled.drain_reasons = "drained", ["schedule"]
    scheduled.pause_end_unix_time_s = 2e9
    await dashboard.reload()
    await expect(dashboard.locator("#pool-limits")).to_contain_text(
        "50% of the CPU time; mon, tue 08:00\u201318:00: paused."
    )
    await expect(get_node_row(dashboard, scheduled.name)).to_contain_text(
        "its schedule until 18 May"
    )
    await dashboard.get_by_label("Filter desktops").fill("busy")
    await expect(dashboard.locator("#nodes .state")).to_have_text(
        ["servingbusy with other programs"]
    )


async def test_page_gets_only_the_newest_moves(dashboard, status):
    [cutover] = status.pipelines[0].cutovers
    status.pipelines[0].cutovers = [
        msgspec.structs.replace(cutover, epoch=epoch, unix_time_s=epoch) for epoch in range(100)
    ]
    expected_texts = [f"pipeline 7, epoch {epoch}" for epoch in range(99, 69, -1)]
    await expect(dashboard.locator("#moves small")).to_have_text(expected_texts)


async def test_desktop_on_both_routes(dashboard, status):
    status.pipelines[0].prompt_stages = [Stage(MARKUP_NODE_NAME, 0, 3), Stage("desk-1", 3, 8)]
    status.nodes[0].owned_layers = list(range(8))
    computes = get_node_row(dashboard, "desk-1").locator(".computes")
    await expect(computes).to_have_text("0\u20134 prompts 3\u20137")


async def test_desktop_with_several_stages_on_each_route(dashboard, status):
    pipeline, node = status.pipelines[0], status.nodes[0]
    pipeline.stages = list(create_stages("desk-1" if x == "a" else x for x in "abbaabba"))
    pipeline.prompt_stages = list(create_stages("desk-1" if x == "a" else x for x in "babbbaba"))
    node.owned_layers, node.standby_layers = [0, 1, 3, 4, 5, 7], [2, 6]
    row = get_node_row(dashboard, "desk-1")
    await expect(row.locator(".computes")).to_have_text("0, 3\u20134, 7 prompts 1, 5, 7")
    for role, count in (("decode", 3), ("prompt", 3), ("standby", 2)):
        await expect(row.locator(f".{role}")).to_have_count(count)


async def test_slow_owner_of_only_prompt_layers(dashboard, status):
    pipeline, node = status.pipelines[0], status.nodes[1]
    pipeline.stages, pipeline.prompt_stages = [Stage("desk-1", 0, 8)], [Stage(node.name, 0, 8)]
    node.owned_layers = list(range(8))
    row = get_node_row(dashboard, node.name)
    await expect(row.locator(".computes")).to_have_text("prompts 0\u20137")
    await expect(row.locator(".state .warning")).to_have_text("serving, slow")
    await expect(dashboard.locator("#health")).to_have_text("Serving, with 1 slow desktop")


@pytest.mark.parametrize("view_name", ["Pool", "Keys"])
async def test_rebalancing_off_stays_visible(dashboard, status, view_name):
    status.is_rebalancing_enabled = False
    await dashboard.get_by_role("link", name=view_name).click()
    await expect(dashboard.locator("#health")).to_contain_text("rebalancing off")


@pytest.mark.parametrize("has_banner_at_first", [False, True])
async def test_button_stays_under_the_pointer(dashboard, status, gateway, has_banner_at_first):  # noqa: F811
    await dashboard.set_viewport_size({"width": 1280, "height": 2000})
    enlarge_status(status, 6, 1)
    banners = [Diagnosis("single_copy", "A long warning. " * 20, "A remedy.")]
    status.warnings = banners if has_banner_at_first else []
    requests = []

    async def record_drain(name, is_drained, commit):
        requests.append((name, is_drained))

    gateway.backend.set_drained = record_drain
    await wait_for_refresh(dashboard)
    box = await dashboard.get_by_role("button", name="Take out desk-003").bounding_box()
    await dashboard.mouse.dblclick(box["x"] + 20, box["y"] + box["height"] / 2)
    for node in status.nodes[1], status.nodes[3]:
        node.state, node.drain_reasons = "drained", ["administrator"]
        node.owned_layers, node.pipeline_id = [], None
    status.warnings = [] if has_banner_at_first else banners
    await expect(dashboard.get_by_role("button", name="Put back desk-003")).to_be_focused()
    await wait_for_refresh(dashboard)
    await dashboard.mouse.down()
    await dashboard.mouse.up()
    await wait_until(lambda: len(requests) == 2)
    assert requests == [("desk-003", True), ("desk-003", False)]


@pytest.mark.parametrize(
    ("width", "height", "min_button_height"), [(390, 664, 44), (1280, 720, 24)]
)
async def test_long_names_leave_every_button_on_screen(
    dashboard,
    status,
    store,  # noqa: F811
    width,
    height,
    min_button_height,
):
    await dashboard.set_viewport_size({"width": width, "height": height})
    await ApiKeys(store).create_key("W" * 128, cache_group="W" * 128, max_tokens_per_day=10**9)
    enlarge_status(status, 3, 2)
    status.model = "W" * 100
    for node in status.nodes:
        node.name, node.loss_effect, node.explanation = node.name + "W" * 56, "none", "W" * 100
    status.nodes[1].owned_layers = [*range(10, 20), *range(30, 40), *range(50, 60), 70, 71]
    status.nodes[2].state, status.nodes[2].last_seen_unix_time_s = "unreachable", 1e9
    await wait_for_refresh(dashboard)
    for name, last_button in (("Pool", "Remove"), ("Keys", "Revoke WWW"), ("Chat", "Send")):
        await dashboard.get_by_role("link", name=name).click()
        await expect(dashboard.get_by_role("button", name=last_button)).to_be_visible()
        assert await dashboard.evaluate("document.documentElement.scrollWidth") <= width
        for button in await dashboard.get_by_role("button").all():
            box = await button.bounding_box()
            assert 0 <= box["x"] < box["x"] + box["width"] <= width
            assert box["height"] >= min_button_height
    await expect(dashboard.locator("#chat-send")).to_be_in_viewport(ratio=1)


async def test_page_whose_script_fails_to_load_is_not_blank(page, gateway):  # noqa: F811
    await page.route("**/session.js", lambda route: route.abort(), times=1)
    await page.goto(gateway.url)
    await expect(page.get_by_text("reload the page")).to_be_visible()
    await page.reload()
    await expect(page.get_by_label("Key", exact=True)).to_be_visible()
    await expect(page.get_by_text("reload the page")).to_have_count(0)


async def test_switches_appear_with_their_load_and_the_cost_of_their_loss(dashboard, status):
    await expect(dashboard.locator("#switches-card")).to_be_hidden()
    status.switches = [
        SwitchStatus(
            name="inferred-1",
            nodes=["desk-1", "desk-2"],
            is_inferred=True,
            uplink_bytes_per_s=125e6,
            is_uplink_measured=True,
            sent_bytes_per_s=25e6,
            received_bytes_per_s=50e6,
            loss_effect="replay",
            lost_speed_fraction=0.3,
            replayed_stream_count=12,
        )
    ]
    await expect(dashboard.locator("#switches td")).to_have_text(
        [
            "inferred-1",
            "2",
            "1,000 Mb/s, measured",
            "20%",
            "40%",
            "a replay pauses 12 streams; 30% less speed",
        ]
    )
    status.switches[0].uplink_bytes_per_s = 0.0
    await expect(dashboard.locator("#switches [data-label=Uplink]")).to_have_text("\u2013")
    assert _create_switch_row(status.switches[0])[1:4] == (None, None, None)
