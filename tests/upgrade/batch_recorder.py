"""Brings a pool's files and batches into each state that a release can store."""

import openai

from tests.batches.client import create_line, encode_lines
from tests.upgrade.stored_pool import BATCH_KEY_NAME, read_batch

CENTURY_S = 36_500 * 86_400
SAMPLING = {"temperature": 0.9, "ignore_eos": True, "return_token_ids": True}
LONG_LINE_COUNT, LONG_TOKEN_COUNT = 6, 400


def create_mixed_lines(token_count, line_count):
    """Return a refused line, a short line, and `line_count` lines with default seeds."""
    lines = [create_line(0, max_tokens=-1), create_line(1, max_tokens=2, **SAMPLING)]
    fields = SAMPLING | {"max_tokens": token_count, "seed": None}
    return lines + [
        create_line(index, n=1 + index % 2, **fields) for index in range(2, 2 + line_count)
    ]


class BatchRecorder:
    """`expected` has each ended batch. `unfinished_ids` has the others, by name."""

    def __init__(self, pool, keys):
        self._pool, self._key = pool, keys[BATCH_KEY_NAME]
        base_url = f"http://{pool.host}:{pool.get_port(0) + 4}/v1"
        self._sdk = openai.OpenAI(base_url=base_url, api_key=self._key, max_retries=0)
        self.expected = {"batches": {}, "files": {}}
        self.unfinished_ids = {}

    def record_finished_batches(self):
        content = encode_lines(create_mixed_lines(24, 3))
        file_id = self._sdk.files.create(file=("unused.jsonl", content), purpose="batch").id
        record = self._pool.send_request(f"/v1/files/{file_id}", self._key)
        self.expected["files"]["unused"] = {"record": record, "content": content.decode()}
        chat = {"messages": [{"role": "user", "content": "Hi"}], "max_tokens": 24, **SAMPLING}
        response = {"input": "Hi", "max_output_tokens": 24, "ignore_eos": True}
        for name, lines in {
            "completions": create_mixed_lines(24, 3),
            "chats": [create_line(0, "/v1/chat/completions", **chat)],
            "responses": [create_line(0, "/v1/responses", **response)],
        }.items():
            self._add_ended_batch(name, self._create_batch(lines))

    def start_unfinished_batches(self):
        """The workers must be too slow to finish a long line before the pool is killed."""
        lines = create_mixed_lines(LONG_TOKEN_COUNT, LONG_LINE_COUNT)
        batch = self._start_batch(lines)
        self._sdk.batches.cancel(batch.id)
        self._add_ended_batch("cancelled", batch)
        batch = self._start_batch(lines)
        self._sdk.files.delete(batch.input_file_id)
        self.unfinished_ids["running"] = batch.id
        self.unfinished_ids["waiting"] = self._create_batch(lines).id

    def _create_batch(self, lines):
        file = self._sdk.files.create(file=("in.jsonl", encode_lines(lines)), purpose="batch")
        return self._sdk.batches.create(
            input_file_id=file.id,
            endpoint=lines[0]["url"],
            completion_window=f"{CENTURY_S // 86_400}d",
            metadata={"job": "1"},
        )

    def _start_batch(self, lines):
        """Return the batch once it has saved an answer and an error."""
        batch = self._create_batch(lines)

        def has_results():
            counts = self._sdk.batches.retrieve(batch.id).request_counts
            return counts.completed and counts.failed

        self._pool.wait_until(has_results)
        return batch

    def _add_ended_batch(self, name, batch):
        self.expected["batches"][name] = read_batch(self._pool, self._key, batch.id)
