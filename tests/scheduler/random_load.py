"""A scheduler under random requests of several keys and tiers, with a capacity that changes."""

from tests.scheduler.pipeline import LAYER_COUNT, Pipeline

STEP_COUNT = 400
CAPACITIES = (1500, 3000, 6000, 12_000)


class RandomLoad(Pipeline):
    def __init__(self, generator):
        super().__init__(generator.choice(CAPACITIES))
        self._random = generator
        self._request_count = 0
        self._arrival_probability = generator.choice([0.1, 0.3, 0.6])
        self._key_ids = ["busy"] * generator.choice([1, 6, 20]) + ["second", "third"]

    def run_steps(self):
        generator, scheduler = self._random, self.scheduler
        for _ in range(generator.choice([0, 30])):
            self._submit_random_request("busy")
        for _ in range(STEP_COUNT):
            if generator.random() < self._arrival_probability:
                self._submit_random_request(generator.choice(self._key_ids))
            if generator.random() < 0.01:
                self.set_capacity(generator.choice(CAPACITIES))
            if generator.random() < 0.05 and scheduler.sequences:
                self._toggle_reader(generator.choice(list(scheduler.sequences.values())))
            if generator.random() < 0.005:
                self._lose_cache()
            scheduler.expire_sequences(self.now_s, is_capacity_settled=True)
            scheduler.evict_prefixes(self.now_s, CAPACITIES[1])
            self.run_step()
            scheduler.validate_state()

    def _submit_random_request(self, key_id):
        generator = self._random
        self._request_count += 1
        self.submit_request(
            f"request-{self._request_count}",
            prompt_length=generator.randint(1, generator.choice([40, 300, 2000])),
            max_tokens=generator.randint(1, generator.choice([20, 300])),
            api_key_id=key_id,
            ignore_eos=generator.random() < 0.5,
            is_batch=generator.random() < 0.1,
            is_resumed=generator.random() < 0.05,
            cache_group=generator.choice(["", "", key_id]),
        )

    def _toggle_reader(self, sequence):
        if sequence.is_detached:
            self.scheduler.attach_request(self.now_s, sequence.request, [])
        else:
            self.scheduler.detach_request(self.now_s, sequence.request_id)

    def _lose_cache(self):
        """The first half of the layers loses all entries."""
        caches = self.scheduler.get_trusted_caches()
        lengths = {cache.sequence_id: cache.committed_length for cache in caches}
        self.scheduler.discard_microbatches()
        stage_lengths = [(LAYER_COUNT // 2, {}), (LAYER_COUNT, lengths)]
        self.scheduler.resume_sequences(self.now_s, stage_lengths, [])
