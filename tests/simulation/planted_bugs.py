"""Bugs that the simulation must detect. Each function applies one through `monkeypatch`."""

import inspect
import textwrap

from layerpool.coordinator.leadership.pipeline import PipelineLeader
from layerpool.gateway.router import Router
from layerpool.leader.epochs import EpochManager
from layerpool.ledger.committer import Committer
from layerpool.models.interface import BLOCK_TOKEN_COUNT
from layerpool.protocol import epochs
from layerpool.protocol.epochs import Verdict
from layerpool.protocol.routes import Route
from layerpool.scheduler import prefixes
from layerpool.scheduler.sequences import Sequence
from layerpool.scheduler.table import SequenceTable
from layerpool.worker.cache import updates as cache_updates
from layerpool.worker.cache.paged import PagedCache
from layerpool.worker.node import WorkerNode
from layerpool.worker.replication import follower as cache_follower


def replace_source(monkeypatch, owner, method_name, old_text, new_text):
    method = getattr(owner, method_name)
    source, definitions = textwrap.dedent(inspect.getsource(method)), {}
    assert source.count(old_text) == 1, f"{method.__qualname__} no longer contains {old_text!r}"
    exec(source.replace(old_text, new_text), method.__globals__, definitions)
    monkeypatch.setattr(owner, method_name, definitions[method_name])


def remove_epoch_check(monkeypatch):
    validate_stamp = epochs.validate_stamp

    def accept_stale_stamp(*arguments):
        return Verdict.WAIT if validate_stamp(*arguments) is Verdict.WAIT else Verdict.ACCEPT

    monkeypatch.setattr(epochs, "validate_stamp", accept_stale_stamp)


def run_rows_before_catch_up(monkeypatch):
    replace_source(monkeypatch, WorkerNode, "_create_job", "(lengths < starts).any()", "False")


def retire_plans_before_catch_up(monkeypatch):
    def settle_plans(self, *arguments):
        self.live_plans = self.live_plans[-1:]

    monkeypatch.setattr(EpochManager, "settle_plans", settle_plans)


def shift_resume_index(monkeypatch):
    open_stream = Router.open_stream

    def open_shifted_stream(self, request, known_token_ids, *arguments, **options):
        return open_stream(
            self, request, known_token_ids + known_token_ids[-1:], *arguments, **options
        )

    monkeypatch.setattr(Router, "open_stream", open_shifted_stream)


def answer_before_durability(monkeypatch):
    async def skip_commit(self):
        pass

    monkeypatch.setattr(Committer, "wait_for_commit", skip_commit)


def keep_uncommitted_cache(monkeypatch):
    monkeypatch.setattr(PagedCache, "truncate_sequences", lambda self, trusted: None)


def trust_rows_in_flight(monkeypatch):
    condition = "self.written_length <= self.committed_length"
    replace_source(monkeypatch, Sequence, "get_fenced_cache", condition, "True")


def skip_missed_fences(monkeypatch):
    replace_source(monkeypatch, WorkerNode, "_select_pending_fence", "next((entry ", "next((fence ")


def ignore_lease(monkeypatch):
    monkeypatch.setattr(PipelineLeader, "is_lease_valid", lambda self: True)


def keep_finished_sequences(monkeypatch):
    monkeypatch.setattr(WorkerNode, "is_sequence_live", lambda self, sequence_id: True)


def keep_expired_blocks(monkeypatch):
    condition = "now_s - extent.last_used_s >= RETENTION_S"
    replacement = "extent.last_used_s == -math.inf"  # as the revocation of its key sets it
    replace_source(monkeypatch, prefixes.PrefixCache, "evict_extents", condition, replacement)


def keep_blocks_of_revoked_keys(monkeypatch):
    monkeypatch.setattr(prefixes.PrefixCache, "expire_revoked_extents", lambda *arguments: None)


def report_first_stage_at_fence(monkeypatch):
    get_stage_lengths = WorkerNode._get_stage_lengths
    monkeypatch.setattr(
        WorkerNode, "_get_stage_lengths", lambda *arguments: get_stage_lengths(*arguments)[:1]
    )


def retire_plans_of_later_cutovers(monkeypatch):
    replace_source(monkeypatch, EpochManager, "settle_plans", "[len(plans) - 1 :]", "[-1:]")


def pull_prompts_only_while_blocked(monkeypatch):
    select_prompts = cache_follower.CacheFollower._select_prompts

    def select_only_while_blocked(instance, backlog):
        is_blocked = instance._node.is_prompt_route_blocked
        return select_prompts(instance, backlog) if is_blocked else backlog.select_sequences({})

    monkeypatch.setattr(cache_follower.CacheFollower, "_select_prompts", select_only_while_blocked)


def retire_prompt_owner_before_catch_up(monkeypatch):
    find_former_owners = cache_follower.find_former_owners

    def find_decode_sources(*arguments):
        former_owners = find_former_owners(*arguments)
        return {key: route for key, route in former_owners.items() if route is Route.DECODE}

    monkeypatch.setattr(cache_follower, "find_former_owners", find_decode_sources)


def keep_id_of_interrupted_prompt(monkeypatch):
    replace_source(
        monkeypatch,
        SequenceTable,
        "interrupt_prompts",
        "SequenceState.INTERRUPTED",
        "SequenceState.PROMPT_ROUTE",
    )


def ignore_gaps_between_writers(monkeypatch):
    """The decode route's entries can reach a standby before the prompt route's."""

    def extend_prefix(layer_cache, index, start, end):
        layer_cache.lengths[index] = max(layer_cache.lengths[index], end)

    monkeypatch.setattr(cache_updates, "_add_range", extend_prefix)


def serve_block_of_other_sequence(monkeypatch):
    """A block's hash depends only on its cache group and its position."""

    def extend_position_hashes(hashes, cache_group, token_ids):
        block_count = len(hashes) + len(token_ids) // BLOCK_TOKEN_COUNT
        hashes += [f"{cache_group}/{index}".encode() for index in range(len(hashes), block_count)]

    monkeypatch.setattr(prefixes, "extend_block_hashes", extend_position_hashes)


def run_prompts_on_decode_route(monkeypatch):
    find_stage, validate_stamp = epochs.find_stage, epochs.validate_stamp
    monkeypatch.setattr(epochs, "find_stage", lambda *arguments: find_stage(*arguments[:3]))
    monkeypatch.setattr(epochs, "validate_stamp", lambda *arguments: validate_stamp(*arguments[:4]))
