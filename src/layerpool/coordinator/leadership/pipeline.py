"""Connects a `PipelineController` to the store, the workers and the gateways."""

from __future__ import annotations

import asyncio
import contextlib
import logging
from collections import defaultdict
from collections.abc import Callable
from typing import Literal

import msgspec

from layerpool.coordinator.drafter.process import DraftProcess
from layerpool.coordinator.leadership.search_budget import SearchAccount, SearchBudget
from layerpool.coordinator.membership.workers import WorkerRegistry
from layerpool.coordinator.samplers.pool import SamplerPool
from layerpool.coordinator.storage.control_state import (
    ControlState,
    get_history_key,
    get_leader_key,
    get_plan_key,
    get_planner_key,
)
from layerpool.coordinator.storage.lease import Lease
from layerpool.environment import get_time_s, get_unix_time_s
from layerpool.errors import LayerpoolError
from layerpool.leader.pipeline import TICK_INTERVAL_S, PipelineController
from layerpool.leader.term import Phase
from layerpool.models.interface import ModelManifest
from layerpool.protocol.draft_jobs import DraftJob
from layerpool.protocol.epochs import Stamp
from layerpool.protocol.messages import (
    Detach,
    Grant,
    LedPipeline,
    Message,
    RequestFailure,
    Submit,
    TokenRun,
    Tokens,
)
from layerpool.protocol.plans import Plan
from layerpool.protocol.sampler_jobs import SamplerCommand
from layerpool.protocol.status import Cutover
from layerpool.settings import PoolSettings
from layerpool.store.interface import Entry, Store, StoreUnavailableError
from layerpool.transport.tasks import TaskSet

STORE_RETRY_DELAY_S = 0.05
PLANNER_STATE_INTERVAL_S = 10.0
HISTORY_RETRY_DELAY_S = 0.5

Gateway = Callable[[Message], None]
"""Delivers a message to the gateway of this or another coordinator."""

logger = logging.getLogger(__name__)


class StoredHistory(msgspec.Struct):
    cutovers: list[Cutover]
    format_version: Literal[1] = 1


class PipelineLeader:
    """Implements `PipelinePort` for one term of leadership."""

    def __init__(
        self,
        identity: Stamp,
        manifest: ModelManifest,
        settings: PoolSettings,
        store: Store,
        stored_entries: dict[str, Entry],
        lease: Lease,
        revision: int,
        workers: WorkerRegistry,
        tasks: TaskSet,
        start_deadline_s: float,
        search_budget: SearchBudget,
        samplers: SamplerPool,
    ) -> None:
        self.pipeline_id = identity.pipeline_id
        self.revision = revision
        self.lease_id = lease.lease_id
        self._layer_count = manifest.layer_count
        self._samplers = samplers
        self._sampler_timer: asyncio.TimerHandle | None = None
        self._store = store
        self._lease = lease
        self._workers = workers
        self._plan_key = get_plan_key(self.pipeline_id)
        self._planner_key = get_planner_key(self.pipeline_id)
        # By request id: its gateways, oldest first, with the token count that each submitted.
        self._subscribers: dict[str, dict[Gateway, int]] = {}
        self._plans_to_write: asyncio.Queue[Plan] = asyncio.Queue()
        self._has_new_plan = asyncio.Event()
        entry = stored_entries.get(self._plan_key)
        plan = msgspec.json.decode(entry.value, type=Plan) if entry else None
        self.controller = PipelineController(
            identity, manifest, settings, plan, self, start_deadline_s
        )
        samplers.result_handlers[self.pipeline_id] = lambda results: (
            self.controller.handle_sampler_results(get_time_s(), results)
        )
        self._search_account = SearchAccount(search_budget)
        self.controller.set_step_runner(self._search_account.try_run_step)
        if entry := stored_entries.get(self._planner_key):
            try:
                self.controller.import_planner_state(get_time_s(), entry.value)
            except LayerpoolError as error:
                logger.warning("measuring the nodes anew: %s", error)
        if entry := stored_entries.get(get_history_key(self.pipeline_id)):
            try:
                history = msgspec.json.decode(entry.value, type=StoredHistory)
                self.controller.import_cutovers(history.cutovers)
            except msgspec.DecodeError as error:
                logger.warning("starting the history of moves anew: %s", error)
        self._taken_epoch = max(
            (cutover.epoch for cutover in self.controller.list_cutovers()), default=0
        )
        self._tasks = [
            tasks.start_task(coroutine)
            for coroutine in (
                self._run_ticks(),
                self._write_plans(),
                self._save_planner_state(),
                self._save_history(),
            )
        ]
        if settings.draft_model is not None:
            self._drafter = DraftProcess(
                settings.draft_model,
                lambda result: self.controller.handle_draft_result(get_time_s(), result),
            )
            self._tasks.append(tasks.start_task(self._drafter.run_forever()))

    def take_new_cutovers(self) -> list[Cutover]:
        """Return the cutovers of this term that no earlier call has returned."""
        cutovers = [
            cutover
            for cutover in self.controller.list_cutovers()
            if cutover.epoch > self._taken_epoch
        ]
        self._taken_epoch = cutovers[-1].epoch if cutovers else self._taken_epoch
        return cutovers

    def close(self) -> None:
        del self._samplers.result_handlers[self.pipeline_id]
        self._samplers.submit_commands(self.controller.release_samplers())
        self._search_account.close()
        for task in self._tasks:
            task.cancel()

    def apply_control_state(self, state: ControlState) -> None:
        members = state.layout.pipelines.get(self.pipeline_id)
        controller, now_s = self.controller, get_time_s()
        controller.set_members(now_s, state.layout.version, set(members.nodes if members else ()))
        controller.set_switch_map(state.switch_map)
        if members:
            self._search_account.cell_count = len(members.nodes) * self._layer_count
            controller.set_leaving_members(state.drained_nodes, members.leaving_nodes)
            controller.set_rebalancing(state.is_rebalancing_enabled)

    def describe_load(self) -> LedPipeline:
        return LedPipeline(self.pipeline_id, self.revision, self.controller.get_load())

    def handle_gateway_message(self, gateway: Gateway, message: Submit | Grant | Detach) -> None:
        if isinstance(message, Detach):
            self._unsubscribe(gateway, message.request_id, is_gateway_lost=False)
        elif isinstance(message, Submit):
            request, now_s = message.request, get_time_s()
            gateways = self._subscribers.setdefault(request.request_id, {})
            gateways[gateway] = len(message.known_token_ids)
            self.controller.grant_tokens(now_s, request.request_id, message.granted_count)
            self.controller.attach_request(now_s, request, message.known_token_ids)
        elif gateway in self._subscribers.get(message.request_id, ()):
            self.controller.grant_tokens(get_time_s(), message.request_id, message.granted_count)

    def remove_gateway(self, gateway: Gateway) -> None:
        for request_id in list(self._subscribers):
            self._unsubscribe(gateway, request_id, is_gateway_lost=True)

    def _unsubscribe(self, gateway: Gateway, request_id: str, is_gateway_lost: bool) -> None:
        if (gateways := self._subscribers.get(request_id)) is not None:
            gateways.pop(gateway, None)
            if gateways:
                self.controller.limit_backfill(get_time_s(), request_id, min(gateways.values()))
            else:
                del self._subscribers[request_id]
                self.controller.detach_request(get_time_s(), request_id, is_gateway_lost)

    def send_to_worker(self, node: str, message: Message) -> None:
        if session := self._workers.sessions.get(node):
            session.connection.send(message)

    def retain_connection(self, node: str) -> bool:
        session = self._workers.sessions.get(node)
        if not (session and session.connection.is_peer_host_responsive):
            return False
        session.connection.restart_timeout()
        return True

    def write_plan(self, plan: Plan) -> None:
        self._plans_to_write.put_nowait(plan)

    def publish_tokens(self, runs: list[TokenRun]) -> None:
        self.controller.send_log_updates(get_time_s())
        runs_by_gateway: dict[Gateway, list[TokenRun]] = defaultdict(list)
        for run in runs:
            for index, gateway in enumerate(self._subscribers.get(run.request_id, ())):
                if index == 1:  # only the first gateway's metrics count these tokens
                    token_count = run.first_token_index + len(run.token_ids)
                    run = msgspec.structs.replace(run, repeated_token_count=token_count)
                runs_by_gateway[gateway].append(run)
        for gateway, gateway_runs in runs_by_gateway.items():
            gateway(Tokens(gateway_runs))

    def publish_failure(self, failure: RequestFailure) -> None:
        for gateway in self._subscribers.pop(failure.request_id, ()):
            gateway(failure)

    def submit_sampler_commands(self, commands: list[SamplerCommand]) -> None:
        self._samplers.submit_commands(commands)

    def set_sampler_timeout(self, timeout_s: float) -> None:
        if self._sampler_timer:
            self._sampler_timer.cancel()
        self._sampler_timer = asyncio.get_running_loop().call_later(
            timeout_s, lambda: self.controller.handle_sampler_timeout(get_time_s())
        )

    def submit_draft_job(self, job: DraftJob) -> None:
        self._drafter.submit_job(job)

    def is_lease_valid(self) -> bool:
        return self._lease.is_valid(self.lease_id)

    async def _run_ticks(self) -> None:
        controller, due_s, interval_s = self.controller, get_time_s(), TICK_INTERVAL_S
        while True:
            self._search_account.add_credit(
                get_time_s() - due_s,
                controller.is_searching(),
                controller.phase is Phase.RECOVERING,
            )
            controller.handle_tick(get_time_s(), interval_s)
            interval_s = self._search_account.get_tick_interval_s(controller.phase is Phase.RUNNING)
            due_s = get_time_s() + interval_s
            await asyncio.sleep(interval_s)

    async def _commit_as_leader(self, key: str, value: bytes) -> bool:
        if not self.is_lease_valid():  # a restored store can give `revision` to another leader
            return False
        condition = {get_leader_key(self.pipeline_id): self.revision}
        with contextlib.suppress(StoreUnavailableError):
            return bool(await self._store.commit({key: value}, expected_revisions=condition))
        return False

    async def _write_plans(self) -> None:
        """Retry until the plan is stored, or until the loss of leadership closes this object."""
        while True:
            plan = await self._plans_to_write.get()
            while not await self._commit_as_leader(self._plan_key, msgspec.json.encode(plan)):
                await asyncio.sleep(STORE_RETRY_DELAY_S)
            logger.info(
                "pipeline %d epoch %d: %s; stages %s",
                plan.pipeline_id,
                plan.epoch,
                plan.reason,
                " ".join(f"{stage.node}:{len(stage.layers)}" for stage in plan.stages),
            )
            self.controller.handle_plan_written(get_time_s(), get_unix_time_s())
            self._has_new_plan.set()

    async def _save_history(self) -> None:
        """Separate from the plan's write, for which a failover waits."""
        while True:
            await self._has_new_plan.wait()
            self._has_new_plan.clear()
            value = msgspec.json.encode(StoredHistory(self.controller.list_cutovers()))
            if not await self._commit_as_leader(get_history_key(self.pipeline_id), value):
                self._has_new_plan.set()
                await asyncio.sleep(HISTORY_RETRY_DELAY_S)

    async def _save_planner_state(self) -> None:
        saved_state = b""
        while True:
            await asyncio.sleep(PLANNER_STATE_INTERVAL_S)
            state = self.controller.export_planner_state()
            if state != saved_state and await self._commit_as_leader(self._planner_key, state):
                saved_state = state
