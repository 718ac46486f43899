"""The holdings and the moves that follow from scripted decisions and reports."""

from msgspec.structs import replace

from layerpool.leader.epochs import EpochManager
from layerpool.leader.members import Exclusion, Member, MemberTable
from layerpool.leader.moves import Content
from layerpool.leader.reconciler import CATCH_UP_TIMEOUT_S, Reconciler
from layerpool.leader.views import ViewTable
from layerpool.models.interface import LayerFile
from layerpool.planner.interface import Decision, Routes
from layerpool.protocol.epochs import Stamp
from layerpool.protocol.messages import WorkerReport
from layerpool.protocol.plans import Holding, Stage
from layerpool.protocol.status import MoveCounts, Transfer
from tests.scheduler import pipeline as scheduler_pipeline
from tests.scheduler.pipeline import LAYER_COUNT, Pipeline, start_streams

WEIGHT_BYTES = 1000
MANIFEST = replace(scheduler_pipeline.MANIFEST, layers=(LayerFile(WEIGHT_BYTES, ""),) * LAYER_COUNT)
ENTRY_BYTES = MANIFEST.cache_bytes_per_token
ALL_LAYERS = frozenset(range(LAYER_COUNT))
RUNNING = Routes((Stage("owner", 0, LAYER_COUNT),))
TARGET = Routes((Stage("other", 0, 1), Stage("owner", 1, LAYER_COUNT)))
EMPTY_REPORT = WorkerReport(
    stamp=None,
    leader_incarnation=1,
    layout_version=1,
    revocation_epoch=1,
    memory_limit_bytes=10**9,
    memory_used_bytes=0,
    is_paused=False,
    link_bytes_per_s=1e8,
    probe=None,
    loaded_layers=frozenset(),
    disk_layers=frozenset(),
    owned_layers=frozenset(),
    cached_token_counts={},
    transfers=[],
    statistics={},
    log_version=(0, 0),
    samples=[],
    assignment_serial=0,
    catch_up_serial=0,
    progress=(),
    compute_duration_s=0.0,
)


class TwoMembers:
    """`owner` runs all layers for one stream. Each test decides what `other` holds."""

    def __init__(self):
        pipeline = Pipeline()
        (stream,) = start_streams(pipeline, 1, prompt_length=2000, max_tokens=100)
        self.now_s, self.entry_count = 0.0, stream.committed_length
        self.epochs = EpochManager(Stamp("pool", 0, 0, "leader", 1), None)
        self.members = MemberTable(
            1000.0,
            lambda members: True,
            self.epochs.get_pinned_layers,
            self.epochs.is_planned_owner,
        )
        self.views = ViewTable(
            LAYER_COUNT, pipeline.scheduler, self.epochs, lambda: self.members.drained_names
        )
        self.reconciler = Reconciler(
            MANIFEST, pipeline.scheduler, self.epochs, self.members, self.views
        )
        self.owner, self.other = (Member(n, 1, None, EMPTY_REPORT, 0.0) for n in ("owner", "other"))
        for member in (self.owner, self.other):
            self.members.connected[member.name], member.has_valid_cache = member, True
        self.owner.report = replace(
            EMPTY_REPORT,
            loaded_layers=ALL_LAYERS,
            owned_layers=ALL_LAYERS,
            cached_token_counts=dict.fromkeys(ALL_LAYERS, self.entry_count),
        )
        self.cut_over(RUNNING)

    def cut_over(self, routes):
        incarnations = dict.fromkeys(routes.get_layers(), 1)
        self.epochs.propose_plan(routes.decode, routes.prompt, incarnations, "", None, [])
        self.epochs.activate_plan(self.now_s, 0.0)

    def report(self, **fields):
        self.other.report = replace(self.other.report, **fields)

    def report_download(self, size_bytes):
        self.report(transfers=[Transfer(0, "weights", "owner", size_bytes, WEIGHT_BYTES)])

    def decide(self, holdings, target=RUNNING, is_recovering=False, fits=True):
        """Return the state of each move, by layer and content."""
        healthy = self.members.update_healthy_members(self.now_s)
        self.views.update_views(self.now_s, healthy, is_recovering)
        owned = tuple(map(Holding, sorted(ALL_LAYERS))) if fits else ()
        decision = Decision(fits, {"owner": owned, "other": tuple(holdings)}, target=target)
        self.reconciler.reconcile_holdings(self.now_s, decision, healthy, is_recovering)
        moves = self.reconciler.moves.list_moves()
        return {(move.layer, move.content.value): move.state.value for move in moves}


def test_holdings_stay_while_the_model_does_not_fit():
    pool = TwoMembers()
    pool.decide([Holding(0)])
    pool.decide([], fits=False)
    assert pool.other.holdings == (Holding(0),)
    pool.decide([Holding(1)], is_recovering=True)
    assert pool.other.holdings == (Holding(1),)


def create_returning_member():
    pool = TwoMembers()
    pool.report(loaded_layers=frozenset([2]), cached_token_counts={2: 100})
    pool.reconciler.record_return(pool.now_s, pool.other)
    pool.decide([Holding(0)])
    assert pool.reconciler.get_holdings(pool.other, is_pinned=True) == (Holding(2),)
    return pool


def test_returning_member_keeps_its_caches_until_they_are_warm():
    pool = create_returning_member()
    pool.report(cached_token_counts={2: pool.entry_count})
    pool.decide([Holding(0)])
    assert pool.other.holdings == (Holding(0),)


def test_returning_member_follows_the_planner_after_a_timeout():
    pool = create_returning_member()
    pool.now_s += CATCH_UP_TIMEOUT_S
    pool.decide([Holding(0)])
    assert pool.other.holdings == (Holding(0),)


def test_excluded_member_loses_its_copies_only_once_it_is_drained():
    pool = TwoMembers()
    pool.decide([Holding(0)])
    pool.members.exclude_node(pool.now_s, "other", Exclusion.ISOLATED, "no connection")
    pool.decide([])
    assert pool.other.holdings == (Holding(0),)
    pool.members.drained_names = {"other"}
    assert pool.decide([]) == {}
    assert pool.other.holdings == ()


def test_stopped_owner_keeps_its_cache_during_a_recovery():
    pool = TwoMembers()
    pool.decide([])
    pool.owner.report = replace(pool.owner.report, is_paused=True, is_stopped=True)
    pool.decide([], is_recovering=True)
    assert len(pool.owner.holdings) == LAYER_COUNT
    pool.decide([])
    assert pool.owner.holdings == ()


def test_moves_of_a_new_owner_pass_each_state_and_finish_at_the_cutover():
    pool, holdings = TwoMembers(), [Holding(0)]
    assert pool.decide([], TARGET) == {(0, "weights"): "blocked", (0, "cache"): "blocked"}
    assert pool.decide(holdings, TARGET) == {(0, "weights"): "queued", (0, "cache"): "queued"}
    pool.report_download(400)
    assert pool.decide(holdings, TARGET) == {(0, "weights"): "copying", (0, "cache"): "queued"}
    pool.report(loaded_layers=frozenset([0]), cached_token_counts={0: 100})
    assert pool.decide(holdings, TARGET) == {(0, "weights"): "ready", (0, "cache"): "copying"}
    pool.report(cached_token_counts={0: pool.entry_count})
    assert pool.decide(holdings, TARGET) == {(0, "weights"): "ready", (0, "cache"): "ready"}
    pool.cut_over(TARGET)
    assert pool.decide(holdings, TARGET) == {}
    copied_bytes = WEIGHT_BYTES + pool.entry_count * ENTRY_BYTES
    assert pool.reconciler.moves.counts == MoveCounts(2, 2, 0, copied_bytes, unused_bytes=0)


def start_download():
    pool = TwoMembers()
    pool.decide([Holding(0)], TARGET)
    pool.report_download(400)
    pool.decide([Holding(0)], TARGET)
    return pool


def test_started_move_outlives_its_target_until_it_loses_its_memory():
    pool = start_download()
    assert pool.decide([Holding(0, has_cache=False)]) == {(0, "weights"): "superseded"}
    assert pool.decide([Holding(0)], TARGET)[0, "weights"] == "copying"
    assert pool.reconciler.moves.counts == MoveCounts(1, 0, 0, 400, unused_bytes=0)
    assert pool.decide([]) == {}
    assert pool.reconciler.moves.counts == MoveCounts(1, 0, 1, 400, unused_bytes=400)


def test_move_to_a_disconnected_member_is_abandoned():
    pool = start_download()
    pool.members.remove_member(pool.now_s, "other")
    assert pool.decide([]) == {}
    assert pool.reconciler.moves.counts == MoveCounts(1, 0, 1, 400, unused_bytes=400)


def test_standbys_are_copied_in_the_order_of_the_holdings_and_count_only_as_bytes():
    pool = TwoMembers()
    holdings = [Holding(layer, has_weights=False) for layer in (3, 1, 2)]
    assert list(pool.decide(holdings)) == [(3, "cache"), (1, "cache"), (2, "cache")]
    pool.report(cached_token_counts={3: pool.entry_count, 1: 100})
    assert pool.decide(holdings) == {(1, "cache"): "copying", (2, "cache"): "queued"}
    assert pool.decide([]) == {}
    copied_bytes, unused_bytes = (pool.entry_count + 100) * ENTRY_BYTES, 100 * ENTRY_BYTES
    assert pool.reconciler.moves.counts == MoveCounts(0, 0, 0, copied_bytes, unused_bytes)


def test_prompt_owner_needs_no_cache_and_weights_on_its_disk_are_no_copy():
    pool = TwoMembers()
    pool.report(disk_layers=frozenset([0]))
    target, holdings = Routes(RUNNING.decode, TARGET.decode), [Holding(0, has_cache=False)]
    pool.decide(holdings, target)
    pool.report(loaded_layers=frozenset([0]))
    pool.decide(holdings, target)
    (move,) = pool.reconciler.moves.list_moves()
    assert (move.content, move.state.value, move.copied_bytes) == (Content.WEIGHTS, "ready", 0)


def test_planner_sees_no_cache_that_an_unacknowledged_assignment_removes():
    pool = TwoMembers()
    pool.report(cached_token_counts={0: pool.entry_count, 1: pool.entry_count})
    for holdings in [(Holding(0), Holding(1)), (Holding(1, has_weights=False),)]:
        pool.other.sent_serial += 1
        pool.other.record_sent_holdings(holdings)
    pool.decide([Holding(1)])
    assert pool.views.get_warm_layers(pool.other) == {1}
