"""The draft model's cache and its guesses, with a synthetic model as its own draft model."""

import numpy as np
import pytest

from layerpool.coordinator.drafter.model import DraftModel
from layerpool.coordinator.drafter.prediction import predict_token
from layerpool.models.directory import open_model
from layerpool.models.interface import SamplingParameters
from layerpool.models.reference import generate_reference
from layerpool.models.sampling import sample_tokens
from layerpool.models.synthetic import SyntheticConfig, create_model
from layerpool.protocol.draft_jobs import CONFIDENCE_LEVEL_COUNT, DraftJob, DraftRequest

PROMPTS = {1: [5, 6, 7], 2: list(range(40))}  # by sequence id


@pytest.fixture(scope="module")
def model(tmp_path_factory):
    path = tmp_path_factory.mktemp("draft") / "model"
    create_model(path, SyntheticConfig(layer_count=2, layer_weight_bytes=50_000), "draft")
    return open_model(path)


def propose_tokens(drafter, contexts, min_probability=0.0):
    greedy, ratios = SamplingParameters(0, 0.0), [0.5] * CONFIDENCE_LEVEL_COUNT
    requests = [
        DraftRequest(key, token_ids, greedy, 0, 4, ratios, min_probability)
        for key, token_ids in contexts.items()
    ]
    result = drafter.run_job(DraftJob(requests, list(contexts)))
    return [proposal.token_ids for proposal in result.proposals]


def generate_tokens(model, contexts):
    fields = {"seed": 0, "temperature": 0, "max_tokens": 4, "ignore_eos": True}
    return generate_reference(model.path, [fields | {"prompt": p} for p in contexts.values()])


def test_drafts_continue_after_accepted_and_rejected_tokens_and_in_a_reused_slot(model):
    drafter = DraftModel(model, thread_count=1)
    drafts = propose_tokens(drafter, PROMPTS)
    assert drafts == generate_tokens(model, PROMPTS)
    contexts = {1: [*PROMPTS[1], drafts[0][0], 9], 2: [*PROMPTS[2], *drafts[1], 9]}
    assert propose_tokens(drafter, contexts) == generate_tokens(model, contexts)
    contexts = {2: contexts[2], 3: [8, 8]}
    assert propose_tokens(drafter, contexts) == generate_tokens(model, contexts)
    propose_tokens(drafter, {})
    assert not any(cache.any() for cache in drafter._caches)


def test_draft_ends_once_its_acceptance_is_improbable(model):
    drafts = propose_tokens(DraftModel(model, thread_count=1), PROMPTS, min_probability=0.3)
    assert list(map(len, drafts)) == [2, 2]


def test_guess_follows_the_random_number_of_the_request():
    logits = np.log(np.array([0.3, 1e-4, 0.4, 0.3], np.float32))
    sampling, indexes = SamplingParameters(7), range(200)
    expected_ids = sample_tokens(np.tile(logits, (200, 1)), [sampling] * 200, indexes)
    guessed_ids = [predict_token(logits, sampling, index)[0] for index in indexes]
    assert np.mean(np.equal(guessed_ids, expected_ids)) > 0.9  # the most probable token has 0.4
