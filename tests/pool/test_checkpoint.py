"""A published checkpoint on pools of real processes."""

import asyncio
import contextlib
import itertools
import json
import shutil
import subprocess
import sys
import threading
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor

import pytest

from layerpool.client import AsyncClient
from layerpool.models.directory import open_model
from layerpool.models.llama.kernels import INSTRUCTION_SET_VARIABLE, list_instruction_sets
from layerpool.models.parallel import get_core_count
from layerpool.models.reference import generate_reference
from layerpool.protocol.plans import get_owners
from layerpool.testbed.admin import AdminClient
from layerpool.testbed.hosts.network import LoopbackNetwork
from layerpool.testbed.hosts.spec import WorkerSpec
from tests.desktop.pool_helpers import list_owners
from tests.models.llama.checkpoints import QWEN_EXPERT_SETTINGS, generate_tensors, write_checkpoint

MODEL_NAME = "HuggingFaceTB/SmolLM2-135M-Instruct"
LAYERPOOL = [sys.executable, "-m", "layerpool"]
MEMORY_BYTES = 2_000_000_000
STREAM_COUNT = 64
REFERENCE_THREAD_COUNT = 7  # that one `layerpool reference` uses for this model
MIGRATION_COUNT = 20
CRASHES = [(2, "empty"), (9, "keep"), (16, "keep")]  # preceding migrations, and the disk afterwards
SAMPLING_SETTINGS = [
    {"temperature": 0.0},
    {"temperature": 1.0},
    {"temperature": 0.7, "top_p": 0.9},
    {"temperature": 1.3, "top_k": 40},
    {"temperature": 0.9, "top_p": 0.8, "top_k": 100},
]
PROMPTS = ["Once upon a time", "def parse_header(line):", "The three laws of motion are", "Dear"]

pytestmark = [pytest.mark.long_running, pytest.mark.timeout(900)]


def run_command(*arguments, input_text="", directory=None):
    result = subprocess.run(
        [*LAYERPOOL, *map(str, arguments)],
        input=input_text,
        capture_output=True,
        encoding="utf-8",
        cwd=directory,
    )
    assert result.returncode == 0, result.stderr
    return result.stdout


@contextlib.contextmanager
def start_command(*arguments, directory):
    command = [*LAYERPOOL, *map(str, arguments)]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True, cwd=directory) as process:
        try:
            yield process
        finally:
            process.terminate()


@pytest.fixture(scope="module")
def model(tmp_path_factory):
    directory = tmp_path_factory.mktemp("smollm")
    run_command("model", "import", MODEL_NAME, directory)
    yield open_model(directory)
    shutil.rmtree(directory)


@pytest.fixture(autouse=True)
def remove_weight_files(tmp_path):
    yield
    for path in tmp_path.rglob("layers/*.bin"):
        path.unlink()


def decode_tokens(model, token_ids):
    return "".join(map(model.tokenizer.create_detokenizer().decode_next, token_ids))


class OpenStreams:
    """Streams that run from entry to exit, so that each of them spans every fault between."""

    def __init__(self, pool, stream_count):
        self.requests = [
            {"prompt": PROMPTS[index % len(PROMPTS)], "seed": index, "ignore_eos": True}
            | SAMPLING_SETTINGS[index % len(SAMPLING_SETTINGS)]
            for index in range(stream_count)
        ]
        self.token_ids = [[] for _ in self.requests]
        self.texts = [""] * stream_count
        self._pool = pool
        self._stopping = threading.Event()
        self._executor = ThreadPoolExecutor(1)

    def __enter__(self):
        self._future = self._executor.submit(asyncio.run, self._read_streams())
        return self

    def __exit__(self, exception_type, *_):
        self._stopping.set()
        self._executor.shutdown(wait=False)
        if exception_type is None:
            self._future.result(timeout=120)

    def wait_for_tokens(self):
        """Wait for a token of every stream that was issued after this call."""
        expected_counts = [len(token_ids) + 2 for token_ids in self.token_ids]

        def has_advanced():
            if self._future.done():
                self._future.result()
            return all(len(x) >= n for x, n in zip(self.token_ids, expected_counts, strict=True))

        self._pool.wait_until(has_advanced, "tokens of every stream")

    async def _read_streams(self):
        async with AsyncClient(self._pool.urls, self._pool.api_key) as client:
            await asyncio.gather(*(self._read_stream(client, i) for i in range(len(self.requests))))

    async def _read_stream(self, client, index):
        body = self.requests[index] | {"max_tokens": 8000, "return_token_ids": True}
        async with contextlib.aclosing(client.stream_completion(body)) as stream:
            async for chunk in stream:
                (choice,) = chunk["choices"]
                assert choice["token_index"] == len(self.token_ids[index])
                self.token_ids[index] += choice["token_ids"]
                self.texts[index] += choice["text"]
                if self._stopping.is_set():
                    return
        raise AssertionError(f"stream {index} ended before the last fault")


def vacate_node(pool, node, crash_disk=None):
    """Return the cutovers that moved layers when `node` was drained, or killed if `crash_disk`."""
    epoch = pool.get_status().pipelines[0].epoch
    if crash_disk:
        pool.kill_host(node, crash_disk)
    else:
        pool.drain_host(node)
    pool.wait_until(lambda: node not in (list_owners(pool.get_status()) or [node]), "a cutover")
    cutovers = pool.get_status().pipelines[0].cutovers
    return [cutover for cutover in cutovers if cutover.epoch > epoch and cutover.moved_layer_count]


def assert_equal_to_reference(streams, model):
    lines = [
        json.dumps(request | {"max_tokens": len(token_ids)})
        for request, token_ids in zip(streams.requests, streams.token_ids, strict=True)
    ]
    process_count = max(get_core_count() // REFERENCE_THREAD_COUNT, 1)
    line_count = -(-len(lines) // process_count)

    def run_reference(start):
        input_text = "\n".join(lines[start : start + line_count])
        return run_command("reference", model.path, input_text=input_text).splitlines()

    with ThreadPoolExecutor(process_count) as executor:
        outputs = executor.map(run_reference, range(0, len(lines), line_count))
        expected = [json.loads(line)["token_ids"] for output in outputs for line in output]
    assert streams.token_ids == expected
    assert streams.texts == [decode_tokens(model, token_ids) for token_ids in expected]


def test_streams_equal_reference_through_migrations_and_crashes(start_pool, model):
    # The planner gives no layer to `portable` next to a vector instruction set.
    supported = [name for name in list_instruction_sets()[:-1] if name != "avx2_vnni"]
    supported = supported or ["portable"]
    instruction_sets = dict(zip([f"desk-{i}" for i in range(3)], itertools.cycle(supported)))
    workers = [
        WorkerSpec(name, MEMORY_BYTES, environment={INSTRUCTION_SET_VARIABLE: instruction_set})
        for name, instruction_set in instruction_sets.items()
    ]
    pool = start_pool(workers, model.path)
    migration_count = crash_count = 0
    transitions = set()  # (source, destination) instruction sets of moved layers

    def read_owners():
        return get_owners(pool.get_status().pipelines[0].stages)

    def select_owner(index):
        owners = sorted(list_owners(pool.get_status()))
        return owners[index % len(owners)]

    with OpenStreams(pool, STREAM_COUNT) as streams:
        streams.wait_for_tokens()
        # A step does not count if the planner has vacated its node in the meantime.
        while migration_count < MIGRATION_COUNT:
            if crash_count < len(CRASHES) and migration_count >= CRASHES[crash_count][0]:
                victim = select_owner(crash_count)
                cutovers = vacate_node(pool, victim, crash_disk=CRASHES[crash_count][1])
                crash_count += any(cutover.is_revocation for cutover in cutovers)
                streams.wait_for_tokens()
                pool.start_host(victim)
            source, previous_owners = select_owner(migration_count), read_owners()
            cutovers = vacate_node(pool, source)
            migration_count += any(not cutover.is_revocation for cutover in cutovers)
            transitions |= {
                (instruction_sets[source], instruction_sets[owner])
                for layer, owner in read_owners().items()
                if previous_owners[layer] == source
            }
            streams.wait_for_tokens()
            pool.drain_host(source, False)
    assert crash_count == len(CRASHES)
    assert {name for pair in transitions for name in pair} == set(instruction_sets.values())
    pool.stop()
    assert_equal_to_reference(streams, model)


def test_bfloat16_inputs_stay_exact_on_portable_worker(start_pool, tmp_path):
    run_command("model", "import", MODEL_NAME, tmp_path / "model", "--input-type", "bf16")
    model = open_model(tmp_path / "model")
    assert model.manifest.config["input_type"] == "BF16"
    environment = {INSTRUCTION_SET_VARIABLE: "portable"}
    workers = [
        WorkerSpec("native", MEMORY_BYTES),
        WorkerSpec("portable", MEMORY_BYTES, environment=environment),
    ]
    pool = start_pool(workers, model.path)
    with OpenStreams(pool, 2) as streams:
        streams.wait_for_tokens()
        for source, destination in (("native", "portable"), ("portable", "native")):
            vacate_node(pool, source)
            assert list_owners(pool.get_status()) == [destination]
            streams.wait_for_tokens()
            pool.drain_host(source, False)
    assert_equal_to_reference(streams, model)


@pytest.mark.parametrize("quantization", ["int8", "int4"])
def test_quantized_streams_stay_exact_through_a_migration_and_a_crash(
    start_pool, tmp_path, quantization
):
    run_command("model", "import", MODEL_NAME, tmp_path / "model", "--quantize", quantization)
    assert_exact_through_a_migration_and_a_crash(start_pool, open_model(tmp_path / "model"))


@pytest.mark.parametrize("options", [[], ["--quantize", "int4"]], ids=["bf16", "int4"])
def test_mixture_of_experts_stays_exact_through_a_migration_and_a_crash(
    start_pool, tmp_path, options
):
    settings = QWEN_EXPERT_SETTINGS | {"vocab_size": 49152, "max_position_embeddings": 8192}
    settings |= {"hidden_size": 256, "num_hidden_layers": 4}
    source = write_checkpoint(tmp_path / "checkpoint", settings, generate_tensors(settings))
    run_command("model", "import", source, tmp_path / "model", "--tokenizer", MODEL_NAME, *options)
    assert_exact_through_a_migration_and_a_crash(start_pool, open_model(tmp_path / "model"))


def assert_exact_through_a_migration_and_a_crash(start_pool, model):
    oldest = (list_instruction_sets()[:-1] or ["portable"])[-1]
    workers = [
        WorkerSpec("newest", MEMORY_BYTES),
        WorkerSpec("oldest", MEMORY_BYTES, environment={INSTRUCTION_SET_VARIABLE: oldest}),
    ]
    pool = start_pool(workers, model.path)
    with OpenStreams(pool, 8) as streams:
        streams.wait_for_tokens()
        vacate_node(pool, "oldest")
        assert list_owners(pool.get_status()) == ["newest"]
        streams.wait_for_tokens()
        pool.drain_host("oldest", False)
        vacate_node(pool, "newest", crash_disk="keep")
        assert list_owners(pool.get_status()) == ["oldest"]
        streams.wait_for_tokens()
    pool.stop()
    assert_equal_to_reference(streams, model)


def test_last_stage_gets_fewer_layers_because_of_output_head(start_pool, model):
    pool = start_pool([WorkerSpec(f"desk-{i}", MEMORY_BYTES) for i in range(2)], model.path)

    def is_head_priced():
        # The head has the weights of 8 layers, so equal workers get about 19 and 11.
        stages = pool.get_status().pipelines[0].stages
        return len(stages) == 2 and len(stages[1].layers) <= 12

    with OpenStreams(pool, 16) as streams:
        streams.wait_for_tokens()
        pool.wait_until(is_head_priced, "a last stage of at most 12 layers")


def read_choices(pool, path, body=None):
    headers = {"Authorization": f"Bearer {pool.api_key}", "Content-Type": "application/json"}
    content = body and json.dumps(body).encode()
    request = urllib.request.Request(pool.urls[0] + path, content, headers)
    with urllib.request.urlopen(request, timeout=120) as response:
        chunks = [json.loads(line[6:]) for line in response if line.startswith(b"data: {")]
        return response.headers["X-Request-Id"], [chunk["choices"][0] for chunk in chunks]


def test_split_characters_survive_resume_after_coordinator_crash(start_pool, model):
    pool = start_pool([WorkerSpec("desk-0", MEMORY_BYTES)], model.path)
    request = {"prompt": "🦒漢" * 6, "max_tokens": 24, "temperature": 0}
    request_id, choices = read_choices(pool, "/v1/completions", request | {"stream": True})
    texts = [choice["text"] for choice in choices]
    split_indexes = [index for index, text in enumerate(texts[:-1]) if not text]
    assert split_indexes
    assert set("".join(texts)) <= set("🦒漢")

    pool.kill_host("coordinator-0")
    pool.start_host("coordinator-0")
    pool.wait_until_ready()
    for index in split_indexes:
        _, resumed = read_choices(pool, f"/v1/streams/{request_id}?starting_after={index}")
        assert [choice["text"] for choice in resumed] == texts[index + 1 :]


def generate_conversation(model, questions):
    """Return what `layerpool chat` must print."""
    messages = []
    for question in questions:
        messages.append({"role": "user", "content": question})
        prompt = model.tokenizer.encode_chat(messages)
        request = {"prompt": prompt, "max_tokens": 40, "temperature": 0}
        [token_ids] = generate_reference(model.path, [request])
        answer = decode_tokens(
            model, [i for i in token_ids if i not in model.manifest.end_token_ids]
        )
        messages.append({"role": "assistant", "content": answer})
    return "".join(f"{message['content']}\n" for message in messages[1::2])


def hold_conversation(questions, directory, *arguments):
    options = ["--temperature", 0, "--max-tokens", 40, *arguments]
    return run_command("chat", *options, input_text="\n".join(questions), directory=directory)


def test_up_serves_checkpoint_by_name_and_chat_keeps_history(model, tmp_path):
    questions = ["What is the capital of France?", "Which river flows through that city?"]
    with start_command("up", "--model", MODEL_NAME, directory=tmp_path) as process:
        assert process.stdout.readline().startswith(f"Serving {MODEL_NAME}")
        output = hold_conversation(questions, tmp_path)
    assert "Paris" in output
    assert output == generate_conversation(model, questions)


def test_coordinator_imports_checkpoint_by_name_and_supplies_weights(model, tmp_path):
    questions = ["What is the capital of Italy?"]
    with contextlib.ExitStack() as stack:
        network = stack.enter_context(contextlib.closing(LoopbackNetwork(["office"], {}, None)))
        endpoint = network.endpoints["office"]
        host = endpoint.address
        common = ["--host", host, "--advertise-host", host, "--no-discovery"]
        coordinator = stack.enter_context(
            start_command(
                *("coordinator", "--model", MODEL_NAME, "--data-directory", "office", *common),
                *("--port", endpoint.pool_port, "--http-port", endpoint.first_port),
                directory=tmp_path,
            )
        )
        assert coordinator.stdout.readline()
        access = json.loads((tmp_path / "office/access.json").read_text())
        worker = stack.enter_context(
            start_command(
                *("worker", "--join", access["worker_token"], "--data-directory", "desk", *common),
                *("--name", "desk", "--port", 0, "--threads", 1),
                directory=tmp_path,
            )
        )
        stack.callback(worker.kill)
        admin = AdminClient([access["url"]], access["admin_key"])
        while not admin.is_ready():
            assert worker.poll() is None
            time.sleep(0.2)
        output = hold_conversation(questions, tmp_path, "--cluster", "office")
    assert output == generate_conversation(model, questions)
