"""A pool, a model and a failing store for tests of the gateway alone."""

import asyncio
import codecs
import contextlib
import random
import socket
import tempfile
import time
from pathlib import Path

import aiohttp

from layerpool.desktop.pool_limits import PoolLimits
from layerpool.errors import UnknownNodeError
from layerpool.gateway.https import HttpsSettings
from layerpool.gateway.keys.api_keys import KEY_PREFIX, ApiKeys
from layerpool.gateway.server import serve_gateway
from layerpool.history.recorder import Fact, Observation
from layerpool.ledger.client import LedgerClient
from layerpool.ledger.layout import DAY_S
from layerpool.models.interface import ModelManifest, TokenLogprobs
from layerpool.protocol.context_limits import ContextLimits
from layerpool.protocol.messages import RequestFailure
from layerpool.protocol.plans import Stage
from layerpool.protocol.status import (
    Cutover,
    NodeStatus,
    PipelineLoad,
    PipelineStatus,
    PoolStatus,
    Transfer,
)
from layerpool.settings import Address, PoolSettings
from layerpool.store.interface import StoreUnavailableError
from layerpool.store.watch import Watch
from tests.gateway.fake_ledger_host import FakeLedgerHost

END_TOKEN_ID = 256
MARKUP_NODE_NAME = "<img src=x onerror=alert(1)>[bold]"


class ByteDetokenizer:
    def __init__(self):
        self._decoder = codecs.getincrementaldecoder("utf-8")("replace")

    def decode_next(self, token_id):
        return "" if token_id == END_TOKEN_ID else self._decoder.decode(bytes([token_id]))

    def decode_pending(self):
        return self._decoder.getstate()[0].decode(errors="replace")


class ByteTokenizer:
    end_token_ids = ()

    def __init__(self):
        self.stop_strings = []
        self.special_token_ids = {}

    def detect_reasoning(self, prompt_token_ids):
        return None

    def encode(self, text, add_special_tokens=True):
        return list(text.encode())

    def encode_chat(self, messages, tools=None, variables=None):
        return self.encode("".join(f"{m['role']}: {m['content']}\n" for m in messages))

    def decode_bytes(self, token_id):
        return b"" if token_id == END_TOKEN_ID else bytes([token_id])

    def create_detokenizer(self, prompt_token_ids=()):
        return ByteDetokenizer()


class FakeModel:
    def __init__(self, digest="digest-1", max_context_tokens=2000):
        self.tokenizer = ByteTokenizer()
        self.tokenizer_digest = "tokenizer-1"
        self.manifest = ModelManifest(
            name="fake",
            backend="fake",
            digest=digest,
            layers=(),
            activation_bytes=1,
            cache_bytes_per_token=1,
            max_context_tokens=max_context_tokens,
            vocabulary_size=257,
            end_token_ids=(END_TOKEN_ID,),
            known_answer="",
            config={},
        )


def get_expected_token(seed, index):
    return random.Random(f"{seed}/{index}").randrange(ord("a"), ord("z") + 1)


def get_expected_text(seed, token_count):
    return bytes(get_expected_token(seed, index) for index in range(token_count)).decode()


class FakeStream:
    def __init__(self, request, known_token_ids, pipeline_id, granted_count, handle_change):
        self.granted_count = granted_count
        self.handle_change = handle_change
        self.request = request
        self.known_count = len(known_token_ids)
        self.token_ids = known_token_ids
        self.pipeline_id = pipeline_id
        self.is_finished = False
        self.is_closed = False
        self.cached_token_count = 0
        self.repeated_token_count = 0
        self.failure = None
        self.logprobs = {}

    def append(self, token_id):
        if self.request.has_logprobs:
            top_ids = list(range(self.request.sampling_options.top_logprob_count))
            logprobs = TokenLogprobs(-len(self.token_ids), top_ids, [-i for i in top_ids])
            self.logprobs[len(self.token_ids)] = logprobs
        self.token_ids.append(token_id)
        self.is_finished = self.request.is_finished(self.token_ids, (END_TOKEN_ID,))
        self.handle_change()

    def fail(self, message, is_memory_shortage=False):
        self.failure = RequestFailure(self.request.request_id, message, is_memory_shortage)
        self.is_finished = True
        self.handle_change()

    def set_grant(self, granted_count):
        self.granted_count = max(self.granted_count, granted_count)

    def close(self):
        self.is_closed = self.is_finished = True


class FakeBackend:
    """Generates seeded letters, or `script` (text or token ids) followed by the end token."""

    def __init__(self):
        self.ledger = LedgerClient(lambda: self.is_cut_off)
        self.is_cut_off = False  # from the store and the ledger, as a coordinator would know it
        self.local_ledger = None
        self.day_offset = 0
        self.context_limits = ContextLimits(2**20, 2**20, is_settled=True)
        self.streams = []
        self.script = None
        self.token_limit = 10**9  # streams pause at this length
        self.failure = None  # streams that reach `token_limit` fail with this message
        self.tokens_per_step = 1
        self.cached_token_count = 0
        self.refusal = None
        self.queue_limit = None
        self.drained_nodes = set()
        self.is_rebalancing_enabled = True
        self.pool_limits = PoolLimits()

    async def run(self):
        while True:
            await asyncio.sleep(0.001)
            for stream in self.streams:
                for _ in range(self.tokens_per_step):
                    self._advance(stream)

    def _advance(self, stream):
        index = len(stream.token_ids)
        if stream.is_closed or stream.is_finished:
            return
        if index >= self.token_limit:
            if self.failure:
                stream.fail(self.failure)
        elif index >= stream.granted_count:
            return
        elif self.script is None:
            stream.append(get_expected_token(stream.request.sampling.seed, index))
        else:
            script = self.script.encode() if isinstance(self.script, str) else self.script
            token_ids = [*script, END_TOKEN_ID]
            stream.append(token_ids[index % len(token_ids)])

    async def wait_for_unresponsive_workers(self):
        pass

    def select_pipeline(self, prompt_token_count=0):
        if self.refusal:
            raise self.refusal
        return 7

    def get_local_ledger(self):
        return self.local_ledger

    def get_queue_limit(self):
        return self.queue_limit

    def get_max_queue_limit(self):
        return self.queue_limit

    def get_context_limits(self):
        return self.context_limits

    def open_stream(self, request, known_token_ids, pipeline_id, is_new, *arguments):
        self.streams.append(FakeStream(request, known_token_ids, pipeline_id, *arguments))
        self.streams[-1].cached_token_count = self.cached_token_count
        return self.streams[-1]

    def get_unix_time_s(self):
        return time.time()

    def observe_pool(self):
        conditions = [] if self.is_ready() else [Fact("not_serving", "no_workers", "None joined.")]
        return Observation("coordinator-0", self.get_unix_time_s(), conditions=conditions)

    async def replicate_history(self, database):
        self.history_database = database

    def get_day_index(self):
        return int(time.time() // DAY_S) + self.day_offset

    def is_serving(self):
        return self.is_ready()

    def record_store_change(self):
        pass

    def is_isolated(self):
        return self.is_cut_off

    def is_leader_unreachable(self):
        return False

    def follow_prefix(self, request, pipeline_id):
        return pipeline_id

    def is_ready(self):
        return self.refusal is None

    def is_admitting(self):
        return self.refusal is None

    async def set_drained(self, node, is_drained, commit):
        if node != "desk-1":
            raise UnknownNodeError(f"no node is named {node!r}")
        (self.drained_nodes.add if is_drained else self.drained_nodes.discard)(node)

    async def get_pool_limits(self):
        return self.pool_limits

    async def set_rebalancing(self, is_enabled, commit):
        self.is_rebalancing_enabled = is_enabled

    async def get_status(self):
        stages = [Stage("desk-1", 0, 5), Stage(MARKUP_NODE_NAME, 5, 8)]
        nodes = [
            NodeStatus(
                name=stage.node,
                state="serving",
                address="127.0.0.1:1",
                pipeline_id=7,
                speed=0.3 if index else 1.0,
                is_degraded=bool(index),
                link_bytes_per_s=1e8,
                memory_limit_bytes=8 * 10**9,
                memory_used_bytes=3 * 10**9,
                owned_layers=list(stage.layers),
                standby_layers=[4] if index else [5],
                assigned_layers=[4, 5, 6, 7] if index else list(range(7)),
                transfers=[] if index else [Transfer(6, "weights", MARKUP_NODE_NAME, 25, 100)],
                statistics={},
            )
            for index, stage in enumerate(stages)
        ]
        load = PipelineLoad(
            state="serving",
            running_count=3,
            waiting_count=1,
            cache_token_count=250,
            cache_token_capacity=1000,
            predicted_gap_s=0.2,
            capacity_tokens_per_s=100,
        )
        pipeline = PipelineStatus(
            pipeline_id=7,
            epoch=2,
            leader="coordinator-0",
            stages=stages,
            load=load,
            pending_layer_count=1,
            generated_token_count=sum(len(stream.token_ids) for stream in self.streams),
            preemption_count=0,
            cutovers=[Cutover(7, 2, 1.8e9, f"{MARKUP_NODE_NAME} slowed to 30%", 1, False)],
        )
        return PoolStatus(
            model="fake",
            layer_count=8,
            is_ready=self.is_ready(),
            is_admitting=self.is_admitting(),
            is_rebalancing_enabled=self.is_rebalancing_enabled,
            coordinators=["coordinator-0"],
            pipelines=[pipeline],
            nodes=nodes,
        )


class FaultyStore:
    """One gateway's view of a store, which can fail or delay its commits."""

    def __init__(self, store):
        self._store = store
        self.is_down = False
        self.can_confirm_keys = True  # also while `is_down`, as a store that refuses only writes
        self.read_count = 0
        self._lease_ids = []
        self.commits_allowed = asyncio.Event()
        self.commits_allowed.set()

    def _check(self):
        if self.is_down:
            raise StoreUnavailableError("the store is down")

    async def get(self, key):
        self._check()
        self.read_count += 1
        return await self._store.get(key)

    async def get_prefix(self, prefix, limit=0):
        self._check()
        self.read_count += 1
        return await self._store.get_prefix(prefix, limit)

    async def list_revisions(self, prefix, limit=0):
        self._check()
        return await self._store.list_revisions(prefix, limit)

    def watch_prefix(self, prefix):
        """It has the store's notifications, and its reads fail while this view is down."""
        if prefix == KEY_PREFIX:
            return self._store._watches.add_watch(Watch(prefix, self._confirm_keys))
        return self._store._watches.add_watch(Watch(prefix, self.get_prefix))

    async def _confirm_keys(self, prefix):
        return await (self._store if self.can_confirm_keys else self).get_prefix(prefix)

    async def commit(self, *arguments, **options):
        await self.commits_allowed.wait()
        self._check()
        return await self._store.commit(*arguments, **options)

    def reserve_space(self, *arguments):
        self._store.reserve_space(*arguments)

    async def grant_lease(self, ttl_s):
        self._check()
        self._lease_ids.append(await self._store.grant_lease(ttl_s))
        return self._lease_ids[-1]

    async def expire_leases(self):
        """Act as if the gateway had been cut off for longer than its leases."""
        self.is_down = True
        for lease_id in self._lease_ids:
            await self._store.revoke_lease(lease_id)

    async def renew_lease(self, lease_id):
        self._check()
        return await self._store.renew_lease(lease_id)


def find_free_port():
    with socket.create_server(("127.0.0.1", 0)) as listener:
        return listener.getsockname()[1]


async def wait_until(condition, timeout_s=15):
    async with asyncio.timeout(timeout_s):
        while not condition():
            await asyncio.sleep(0.01)


class Gateway:
    def __init__(
        self, store, model=None, stall_timeout_s=60, https=None, host="127.0.0.1", **options
    ):
        """`options` are those of `serve_gateway` and the fields of `PoolSettings`."""
        fields = {x: options.pop(x) for x in PoolSettings.__dataclass_fields__ if x in options}
        self.settings = PoolSettings(stall_timeout_s=stall_timeout_s, **fields)
        self._directory = tempfile.TemporaryDirectory()
        self.data_directory = options.pop("data_directory", Path(self._directory.name))
        self.backend = FakeBackend()
        self.store = FaultyStore(store)
        self.api_keys = ApiKeys(self.store)
        self.model = model or FakeModel()
        self.port = options.pop("port", None) or find_free_port()
        self.url = f"http://127.0.0.1:{self.port}"
        address = Address(host, self.port)
        server = serve_gateway(
            self.backend,
            self.store,
            self.model,
            self.api_keys,
            address,
            https or HttpsSettings(),
            self.settings,
            self.data_directory,
            **options,
        )
        self._tasks = [asyncio.create_task(server), asyncio.create_task(self.backend.run())]
        self.ledger_host = FakeLedgerHost.for_store(store)
        self.ledger_host.add_gateway(self)

    async def wait_until_listening(self):
        async with aiohttp.ClientSession() as session:
            while not self._tasks[0].done():
                with contextlib.suppress(aiohttp.ClientConnectionError):
                    async with session.get(f"{self.url}/health"):
                        return await wait_until(lambda: self.backend.ledger.is_connected)
                await asyncio.sleep(0.01)
        self._tasks[0].result()

    async def kill(self):
        """Stop without a last report or write, as a crash does."""
        self.store.is_down = True
        await self.ledger_host.remove_gateway(self)
        await self.stop()

    async def stop(self):
        tasks, self._tasks = self._tasks, []
        for task in tasks:
            task.cancel()
            with contextlib.suppress(asyncio.CancelledError):
                await task
        await self.ledger_host.remove_gateway(self)
