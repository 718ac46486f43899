"""Makes a coordinator draft under any load, with its own synthetic model as `--draft-model`.

That model runs without its cost, and a quarter of its tokens are replaced by wrong ones.
With `LAYERPOOL_TEST_SAMPLER_DELAY_S`, each sampler job takes up to that much longer.
"""

import os
import random
import sys
import time


def force_drafts():
    from layerpool.protocol import draft_jobs

    draft_jobs.MAX_MODEL_STREAM_COUNT = 48  # before any module imports it

    from layerpool.coordinator.drafter import model, source
    from layerpool.models.directory import ModelDirectory
    from layerpool.models.sampling import sample_tokens
    from layerpool.models.synthetic.backend import create_derived_layer
    from layerpool.models.synthetic.config import parse_config
    from layerpool.scheduler.speculation.policy import DraftPolicy

    def sample_with_errors(logits, sampling, token_index):
        if random.random() < 0.25:
            return random.randrange(len(logits)), 0.5
        return sample_tokens(logits[None], [sampling], [token_index])[0], 0.5

    def load_free_layer(directory, backend, layer_index):
        return create_derived_layer(parse_config(directory.manifest.config), layer_index)

    def allow_all_drafts(policy, *arguments):
        policy.max_count, policy.cycle_s = 4, 10.0

    model.predict_token = sample_with_errors
    source.open_draft_model = lambda name, data_directory, pool_model: pool_model
    ModelDirectory.load_layer = load_free_layer
    DraftPolicy.update_costs = allow_all_drafts


def delay_samplers(max_delay_s):
    from layerpool.models.sequence_sampler import SequenceSampler

    create_parameters = SequenceSampler.create_parameters

    def create_late_parameters(sampler, token_ids):
        time.sleep(random.uniform(0, max_delay_s))
        return create_parameters(sampler, token_ids)

    SequenceSampler.create_parameters = create_late_parameters


if "layerpool.coordinator.samplers" in sys.orig_argv and (
    delay := os.environ.get("LAYERPOOL_TEST_SAMPLER_DELAY_S")
):
    delay_samplers(float(delay))
if {"coordinator", "layerpool.coordinator.drafter"} & set(sys.orig_argv):
    force_drafts()
