"""Issues microbatches, and commits their results: a pipeline's only commit point. No I/O."""

from __future__ import annotations

from layerpool.leader.logprobs import LogprobTable
from layerpool.leader.parameters import ParameterTable
from layerpool.leader.requests import RequestTable
from layerpool.leader.term import Phase, Term
from layerpool.protocol import epochs
from layerpool.protocol.draft_jobs import DraftResult
from layerpool.protocol.messages import Microbatch, MicrobatchResult, PrefixQuery
from layerpool.scheduler.microbatches import IssuedMicrobatch
from layerpool.scheduler.speculation.model_drafts import ModelDrafter


class MicrobatchDispatcher:
    def __init__(
        self,
        term: Term,
        requests: RequestTable,
        logprobs: LogprobTable,
        parameters: ParameterTable,
        has_draft_model: bool,
    ) -> None:
        self._term = term
        self._requests = requests
        self._logprobs = logprobs
        self._parameters = parameters
        scheduler = term.scheduler
        self._drafter = ModelDrafter(scheduler.speculator, scheduler.admitted, has_draft_model)

    def record_result(self, now_s: float, result: MicrobatchResult) -> None:
        """Pass a microbatch's result to the scheduler, and record its log probabilities.

        The stamp of `result` must have been validated.
        """
        scheduler = self._term.scheduler
        if result.is_split:
            scheduler.split_microbatch(result.microbatch_id)
        scheduler.record_result(
            now_s,
            result.microbatch_id,
            result.end_layer,
            result.token_ids,
            result.route,
            result.residence_s,
        )
        if result.logprobs and (batch := scheduler.in_flight.get(result.microbatch_id)):
            self._logprobs.record_logprobs(batch, result.logprobs)

    def record_drafts(self, now_s: float, result: DraftResult) -> None:
        """Record the draft model's result, and issue the rows that waited for it.

        The rows that waited go first, since further commits may start another wait.
        """
        self._drafter.record_result(now_s, result)
        if self._is_active():
            self._issue_microbatches(now_s)
        self.advance_microbatches(now_s)

    def advance_microbatches(self, now_s: float) -> None:
        """Commit what has returned, and keep the pipeline full. Both need a valid lease."""
        term = self._term
        if not self._is_active() or self._drafter.is_awaited(now_s):
            return
        if term.phase is Phase.RUNNING:
            term.scheduler.complete_handovers(now_s, term.epochs.stages)
        runs = self._requests.commit_results(now_s)
        if job := self._drafter.create_job(now_s):
            term.port.submit_draft_job(job)
        if not self._drafter.is_awaited(now_s):
            self._issue_microbatches(now_s)
        if runs:
            self._requests.publish_runs(runs)

    def _is_active(self) -> bool:
        term = self._term
        return term.phase not in (Phase.STARTING, Phase.FENCING) and term.port.is_lease_valid()

    def _issue_microbatches(self, now_s: float) -> None:
        self._submit_sampler_commands(now_s)
        if self._term.phase is Phase.RUNNING and not self._parameters.awaited_ids:
            self._send_prefix_queries(now_s)
            while batch := self._term.scheduler.create_microbatch(now_s):
                self._send_microbatch(batch)

    def _submit_sampler_commands(self, now_s: float) -> None:
        parameters, port = self._parameters, self._term.port
        was_waiting = bool(parameters.awaited_ids)
        if commands := parameters.create_commands(now_s):
            port.submit_sampler_commands(commands)
            if parameters.awaited_ids and not was_waiting:
                port.set_sampler_timeout(parameters.max_wait_s)

    def _send_microbatch(self, batch: IssuedMicrobatch) -> None:
        term = self._term
        stage = epochs.find_stage(term.epochs.live_plans, batch.microbatch_id, 0, batch.route)
        assert stage is not None
        microbatch = Microbatch(
            term.create_stamp(),
            batch.microbatch_id,
            0,
            batch.rows,
            batch.token_ids,
            route=batch.route,
            decode_row_count=batch.decode_row_count,
            expected_gap_s=batch.budget.predicted_gap_s,
            is_short=batch.is_short,
            residence_s=0.0,
        )
        term.port.send_to_worker(stage.node, microbatch)

    def _send_prefix_queries(self, now_s: float) -> None:
        term, stages = self._term, self._term.epochs.stages
        for stage, sequence_ids in term.scheduler.handovers.create_queries(now_s, stages).items():
            query = PrefixQuery(term.create_stamp(), stage, sequence_ids)
            term.port.send_to_worker(stage.node, query)
