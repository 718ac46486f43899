"""Replaces the model of a pool, and keeps its keys, nodes and stored requests.

Once one coordinator has opened the new model, the policy names it and marks the plans as stale.
Each coordinator then stops serving, which ends its lease, but keeps its etcd member. When no lease
is left, the plans are deleted and the coordinators serve the new model. Only a coordinator with the
pool's model gets a new lease.
"""

from __future__ import annotations

import asyncio
import contextlib
import logging
import os
from collections.abc import Callable
from functools import partial
from pathlib import Path

import msgspec

from layerpool.coordinator.administration.ownership import (
    act_as_directory_owner,
    inherit_directory_owner,
)
from layerpool.coordinator.commands import call_local_coordinator
from layerpool.coordinator.config import CoordinatorConfig
from layerpool.coordinator.identity.access import ChangeModel
from layerpool.coordinator.model_files.layer_files import SCAN_INTERVAL_S, run_in_daemon_thread
from layerpool.coordinator.model_files.model_source import (
    IMPORTS_DIRECTORY_NAME,
    open_or_import_model,
    pin_source,
)
from layerpool.coordinator.model_files.pool_model import (
    check_model_files,
    find_pool_model,
    identify_model,
    load_pool_model,
    match_pool_tokenizer,
)
from layerpool.coordinator.state import POLICY_FILE_NAME, read_coordinator_state
from layerpool.coordinator.storage.control_state import (
    LAYOUT_KEY,
    get_plan_key,
    get_planner_key,
    read_control_state,
)
from layerpool.coordinator.storage.policy import POLICY_KEY, ModelIdentity, PolicyCache, PoolPolicy
from layerpool.coordinator.storage.pool_store import open_pool_store
from layerpool.errors import LayerpoolError
from layerpool.gateway.requests.stored_models import MODEL_PREFIX, save_model
from layerpool.models.directory import ModelDirectory, open_model
from layerpool.models.files import ModelError
from layerpool.models.interface import Model, ModelManifest
from layerpool.protocol.plans import PoolLayout
from layerpool.security.files import decode_document
from layerpool.security.rpc import CoordinatorUnavailableError, Request
from layerpool.store.interface import Store, StoreUnavailableError

POLL_INTERVAL_S = 0.1
LOAD_RETRY_DELAY_S = 10.0
SAVE_RETRY_DELAY_S = 1.0

logger = logging.getLogger(__name__)


class CheckModel(Request):
    """Refused unless the coordinator's process can open the model without an import."""

    model: ModelIdentity
    source: str


async def request_model_change(data_directory: Path, source: str) -> ModelIdentity:
    """Import `source`, and make it the model of a running pool or of a stopped one on SQLite."""
    state = read_coordinator_state(data_directory)
    with inherit_directory_owner(data_directory):
        directory = open_or_import_model(source, data_directory, applies_config=True)
    directory.tokenizer.check_template()
    model = identify_model(directory)
    logger.info("verifying the files in %s", directory.path)
    check_model_files(directory, model, reads_content=True)
    source = pin_source(source, model.revision)
    try:
        for request in (CheckModel(model, source), ChangeModel(model, source)):
            await call_local_coordinator(data_directory, request, object)
    except CoordinatorUnavailableError:
        if state.store_kind != "sqlite":
            raise
        with act_as_directory_owner(data_directory):
            if os.path.exists(data_directory):  # otherwise it sees other paths, as in a container
                check_model_access(CheckModel(model, source), data_directory)
        with inherit_directory_owner(data_directory):
            async with open_pool_store(data_directory) as store:
                policies = PolicyCache(data_directory / POLICY_FILE_NAME)
                await _save_replaced_model(store, policies, data_directory)
                await policies.update_policy(
                    store, lambda policy: policy.change_model(model, source)
                )
    return model


async def _save_replaced_model(store: Store, policies: PolicyCache, data_directory: Path) -> None:
    """Store the tokenizer of a pool that only an earlier release has served."""
    if await store.list_revisions(MODEL_PREFIX, 1):
        return
    policy = await policies.refresh_policy(store)
    for path in Path(policy.model_source), *(data_directory / IMPORTS_DIRECTORY_NAME).glob("*/"):
        with contextlib.suppress(ModelError, OSError):
            if policy.model.is_same_model(identify_model(model := open_model(path))):
                return await save_model(store, model)
    logger.warning(
        "to keep the finished results of %s readable, start the coordinator once with that --model",
        policy.model_name,
    )


def check_model_access(request: CheckModel, data_directory: Path) -> None:
    try:
        find_pool_model(request.model, request.source, data_directory)
    except ModelError as error:
        raise LayerpoolError(
            f"the pool keeps its model, because the coordinator cannot open the new one: {error}; "
            "move it to a directory that the coordinator's account can read"
        ) from error


async def follow_model_files(
    data_directory: Path, policies: PolicyCache, get_model: Callable[[], ModelDirectory]
) -> None:
    """Give the served model another directory when the pool's source changes, or files vanish.

    Equal weights need no interruption, and the present directory serves until the other is open.
    """
    source = policies.current.model_source if policies.current else ""
    handled_state: tuple[str, list[int]] = source, []
    while True:
        await asyncio.sleep(SCAN_INTERVAL_S)
        policy, model = policies.current, get_model()
        if not (policy and policy.model_source and policy.can_serve(identify_model(model))):
            continue
        source = policy.model_source
        missing_layers = await run_in_daemon_thread(model.list_missing_layers)
        if (source, missing_layers) == handled_state:
            continue
        try:
            other = await run_in_daemon_thread(
                partial(load_pool_model, policy.model, source, data_directory)
            )
        except (LayerpoolError, OSError) as error:
            logger.warning("still reading the weights from %s: %s", model.path, error)
            await asyncio.sleep(LOAD_RETRY_DELAY_S)
            continue
        other_missing_layers = await run_in_daemon_thread(other.list_missing_layers)
        if other.path != model.path and {*other_missing_layers} <= {*missing_layers}:
            logger.info("reading the weights from %s instead of %s", other.path, model.path)
            model.path, missing_layers = other.path, other_missing_layers
        handled_state = source, missing_layers


async def keep_model_stored(store: Store, model: ModelDirectory) -> None:
    """Store the tokenizer of the served model. A later start may lack that model's files."""
    while True:
        with contextlib.suppress(StoreUnavailableError):
            store.reserve_space(0)  # a full store needs its remaining space for deletions
            return await save_model(store, model)
        await asyncio.sleep(SAVE_RETRY_DELAY_S)


async def read_lease_condition(store: Store, model: Model) -> dict[str, int] | None:
    """Implement `LeaseCondition`: the stored policy names `model`, and has not changed since."""
    if (entry := await store.get(POLICY_KEY)) is None:
        return None
    policy = decode_document(entry.value, PoolPolicy, POLICY_KEY)
    return {POLICY_KEY: entry.revision} if policy.can_serve(identify_model(model)) else None


async def wait_for_model_change(
    config: CoordinatorConfig, policies: PolicyCache, model: Model
) -> None:
    identity = identify_model(model)
    while (policy := policies.current) is None or _is_pool_model(config, policy, model, identity):
        await asyncio.sleep(POLL_INTERVAL_S)


async def has_pool_model(
    config: CoordinatorConfig, store: Store, policies: PolicyCache, model: Model
) -> bool:
    """Implement `ModelCheck` with the stored policy."""
    policy = await policies.refresh_policy(store)
    return _is_pool_model(config, policy, model, identify_model(model))


def _is_pool_model(
    config: CoordinatorConfig, policy: PoolPolicy, model: Model, identity: ModelIdentity
) -> bool:
    has_same_manifest = _get_pool_manifest(config, policy, model) == model.manifest
    return policy.can_serve(identity) and has_same_manifest


async def prepare_pool_model(
    config: CoordinatorConfig, store: Store, policies: PolicyCache, model: ModelDirectory
) -> ModelDirectory:
    """Return the pool's model once it can be served; that is `model` unless it was replaced."""
    if policies.current is not None:
        model = await asyncio.to_thread(match_pool_tokenizer, model, policies.current.model)
    identity = identify_model(model)
    while (policy := policies.current) is not None and not policy.can_serve(identity):
        if policy.has_stale_plans:
            with contextlib.suppress(StoreUnavailableError):
                await save_model(store, model)  # `keep_model_stored` may not have finished
                await _delete_stale_plans(store)
                await policies.refresh_policy(store)
            await asyncio.sleep(POLL_INTERVAL_S)
            continue
        with contextlib.suppress(StoreUnavailableError):  # an earlier release may have served it
            await save_model(store, model)
        logger.warning(
            "the pool's model was changed from %s to %s; loading it, and ignoring --model %s",
            identity.name,
            policy.model_source,
            config.model,
        )
        try:
            model = await asyncio.to_thread(
                load_pool_model, policy.model, policy.model_source, Path(config.data_directory)
            )
            identity = identify_model(model)
        except (LayerpoolError, OSError) as error:
            logger.error(
                "this coordinator serves nothing until it has the pool's model: %s; copy the model "
                "to %s, or restart with a --model that names a copy",
                error,
                policy.model_source,
            )
            await asyncio.sleep(LOAD_RETRY_DELAY_S)
    if policy and (manifest := _get_pool_manifest(config, policy, model)) != model.manifest:
        logger.warning(
            "serving %s as %s with a context of %d tokens; `layerpool change-model` changes both",
            model.path,
            manifest.name,
            manifest.max_context_tokens,
        )
        model.manifest = manifest
    return model


def _get_pool_manifest(
    config: CoordinatorConfig, policy: PoolPolicy, model: Model
) -> ModelManifest:
    """Give `model` the pool's name, context and costs, none of which affects a token."""
    manifest = model.manifest
    name = policy.model_name if policy.model_context_tokens else manifest.name
    token_count = policy.model_context_tokens or manifest.max_context_tokens
    token_count = min(token_count, config.max_context_tokens or token_count)
    if policy.model_config_json:
        config_values = msgspec.json.decode(policy.model_config_json)
        manifest = msgspec.structs.replace(manifest, config=config_values)
    return msgspec.structs.replace(manifest, name=name, max_context_tokens=token_count)


async def _delete_stale_plans(store: Store) -> None:
    """Do nothing while a coordinator has a lease, or if another one has finished this step."""
    entry = await store.get(POLICY_KEY)
    assert entry is not None
    policy = decode_document(entry.value, PoolPolicy, POLICY_KEY)
    state = await read_control_state(store)
    if not policy.has_stale_plans or state.coordinators:
        return
    condition = {POLICY_KEY: entry.revision}
    for pipeline_id in state.layout.pipelines:
        await store.commit({}, [get_plan_key(pipeline_id), get_planner_key(pipeline_id)], condition)
    policy.has_stale_plans = False
    layout = PoolLayout(
        version=state.layout.version + 1, next_pipeline_id=state.layout.next_pipeline_id
    )
    puts = {POLICY_KEY: msgspec.json.encode(policy), LAYOUT_KEY: msgspec.json.encode(layout)}
    await store.commit(puts, (), condition)
