"""The seeded faults with drafts that are right part of the time. See docs/speculation.md."""

import asyncio
import functools
import random

from layerpool.coordinator.leadership import pipeline
from layerpool.gateway.openai.parameters import CompletionBody
from layerpool.protocol.draft_jobs import CONFIDENCE_LEVEL_COUNT, DraftResult, Proposal
from layerpool.scheduler.scheduler import Scheduler
from layerpool.scheduler.speculation.lookup import NgramLookup
from layerpool.scheduler.speculation.policy import MAX_DRAFT_COUNT, DraftPolicy
from tests.simulation import clients, model
from tests.simulation.ledger_pool import LedgerPool

generate_reference = functools.lru_cache(256)(model.generate_reference)


class Oracle:
    """Proposes the reference's tokens, and replaces each by a wrong one with some probability."""

    def __init__(self, pool):
        self.pool = pool
        self.random = random.Random(f"drafts {pool.seed}")
        self._error_probability = self.random.choice([0.1, 0.3, 0.6])

    def has_penalty(self, seed):
        """The sampling parameters of such a request depend on its earlier tokens."""
        return seed % 4 == 0 and not isinstance(self.pool, LedgerPool)

    def generate_output(self, layer_count, prompt, seed, token_count):
        has_penalty = self.has_penalty(seed)
        return generate_reference(layer_count, tuple(prompt), seed, token_count, has_penalty)[:]

    def create_body(self, seed, **fields):
        penalty = float(self.has_penalty(seed))
        return CompletionBody(seed=seed, frequency_penalty=penalty, **fields)

    def propose_tokens(self, prompt, seed, token_index, max_count, level_count):
        layer_count = self.pool.model.manifest.layer_count
        token_count = model.MAX_CONTEXT_TOKENS - len(prompt)
        output = self.generate_output(layer_count, prompt, seed, min(token_count, 48))
        token_ids = [
            self.random.randrange(model.VOCABULARY_SIZE)
            if self.random.random() < self._error_probability
            else token_id
            for token_id in output[token_index:][: self.random.randint(0, max_count)]
        ]
        return Proposal(token_index, token_ids, [level_count - 1] * len(token_ids))


class DraftProcess:
    """Answers early, late or after a long outage, and sometimes with an invalid token id."""

    def __init__(self, oracle, model_directory, handle_result):
        self._oracle, self._handle_result = oracle, handle_result
        self._jobs = asyncio.Queue()
        self.submit_job = self._jobs.put_nowait

    async def run_forever(self):
        generator = self._oracle.random
        while True:
            job = await self._jobs.get()
            [delay_s] = generator.choices([0.005, 0.05, 0.4, 3], [80, 15, 4, 1])
            await asyncio.sleep(delay_s)
            proposals = list(map(self._propose_tokens, job.requests)) if delay_s < 3 else []
            self._oracle.pool.counts["model_proposal"] += sum(bool(p.token_ids) for p in proposals)
            self._handle_result(DraftResult(proposals))

    def _propose_tokens(self, request):
        prompt = request.token_ids[: len(request.token_ids) - request.token_index]
        proposal = self._oracle.propose_tokens(
            prompt,
            request.sampling.seed,
            request.token_index,
            request.max_count,
            CONFIDENCE_LEVEL_COUNT,
        )
        if proposal.token_ids and self._oracle.random.random() < 0.02:
            proposal.token_ids[-1] = model.VOCABULARY_SIZE
        return proposal


def add_drafts(monkeypatch, pool):
    """A third of the seeds have a draft model. Most draft whatever the load and the costs."""
    oracle = Oracle(pool)

    def propose_tokens(lookup, sequence, max_count):
        request, token_index = sequence.request, len(sequence.output_token_ids)
        prompt, seed = request.prompt_token_ids, request.sampling.seed
        return oracle.propose_tokens(prompt, seed, token_index, max_count, 1)

    def allow_all_drafts(policy, *arguments):
        policy.max_count, policy.cycle_s = MAX_DRAFT_COUNT, 1.0

    monkeypatch.setattr(clients, "generate_reference", oracle.generate_output)
    monkeypatch.setattr(clients, "CompletionBody", oracle.create_body)
    monkeypatch.setattr(NgramLookup, "propose_tokens", propose_tokens)
    if oracle.random.random() < 0.8:
        monkeypatch.setattr(DraftPolicy, "update_costs", allow_all_drafts)
    if oracle.random.random() < 1 / 3:
        pool.change_settings(draft_model="oracle")
        monkeypatch.setattr(pipeline, "DraftProcess", functools.partial(DraftProcess, oracle))
    count_drafts(monkeypatch, pool)


def count_drafts(monkeypatch, pool):
    commit_microbatch, list_drafts = Scheduler._commit_microbatch, Scheduler.list_accepted_drafts

    def observe_commit(scheduler, now_s, batch):
        for row, _, token_ids in batch.iterate_results():
            if row.draft_count:
                pool.counts["accepted_token"] += len(token_ids) - 1
                pool.counts["rejected_token"] += row.sample_count - len(token_ids)
            pool.counts["kept_draft_entry"] += row.accepted_count
        commit_microbatch(scheduler, now_s, batch)

    def observe_assignment(scheduler):
        drafts = list_drafts(scheduler)
        pool.counts["assigned_draft"] += len(drafts)
        return drafts

    monkeypatch.setattr(Scheduler, "_commit_microbatch", observe_commit)
    monkeypatch.setattr(Scheduler, "list_accepted_drafts", observe_assignment)
