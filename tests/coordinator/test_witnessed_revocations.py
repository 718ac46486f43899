"""A restore, or an old copy that an operator keeps, undoes no revocation that a worker has seen."""

import shutil

import msgspec
import pytest

from layerpool.coordinator.storage import revocations
from layerpool.coordinator.storage.policy import POLICY_KEY, PoolPolicy, TokenRecord
from layerpool.coordinator.storage.revocations import Revocations, revoke_in_policy
from layerpool.coordinator.storage.store_history import (
    HISTORY_KEY,
    Generation,
    StoreHistory,
    read_history,
    verify_generation,
)
from layerpool.gateway.keys.api_keys import ApiKeys
from layerpool.security.authority import create_identity
from layerpool.security.key_digests import get_key_id
from layerpool.settings import Address
from tests.coordinator.test_store_guard import (  # noqa: F401
    AUTHORITY,
    create_guard,
    report_generation,
    store,
)
from tests.coordinator.witnessed_pool import OUTDATED_TEXT, WitnessedPool
from tests.known_issues import parametrize_trigger


def create_policy(token_ids, **revoked_nodes):
    tokens = [TokenRecord(token_id, "worker", "", 0) for token_id in token_ids]
    return PoolPolicy("model", "digest", tokens, revoked_nodes)


def list_valid_tokens(policy, name):
    """Return the token ids with which a certificate of `name` is valid."""
    identities = {token_id: create_identity(name, "worker", token_id) for token_id in "abcdxy"}
    return "".join(key for key, identity in identities.items() if not policy.is_revoked(identity))


@pytest.mark.parametrize(
    ("own_tokens", "last_token", "expected"),
    [("ab", "b", "cd"), ("ab", "c", "d"), ("ab", "d", ""), ("abx", "b", "x"), ("abx", "c", "x")],
)
def test_only_a_later_token_validates_a_revoked_name(own_tokens, last_token, expected):
    """The lost store had the tokens c and d. The restored one has created x since."""
    policy = create_policy(own_tokens)
    for _ in range(2):
        revoke_in_policy(policy, Revocations(("a",), (("desk", last_token),), (), tuple("abcd")))
        assert list_valid_tokens(policy, "desk") == expected
    assert [token.token_id for token in policy.tokens if not token.is_revoked] == [*own_tokens[1:]]


@parametrize_trigger(
    "first_token_ids", "abc", "ab", "the restored store never learns the later token"
)
def test_worker_that_enrolled_again_stays_if_an_outdated_one_connects_first(first_token_ids):
    policy = create_policy("ab")
    for token_ids in first_token_ids, "abc":
        revoke_in_policy(policy, Revocations((), (("desk", "b"),), (), tuple(token_ids)))
    assert list_valid_tokens(policy, "desk") == "c"


@parametrize_trigger("own_tokens", "ab", "abx", "lost tokens cannot follow the store's own")
def test_worker_that_enrolled_again_stays_if_a_token_is_created_first(own_tokens):
    policy = create_policy(own_tokens)
    revoke_in_policy(policy, Revocations((), (("desk", "b"),), (), tuple("abc")))
    assert "c" in list_valid_tokens(policy, "desk")


@parametrize_trigger("worker_token", "a", "b", "the order of tokens cannot order two restores")
def test_revocation_in_an_older_backup_outlasts_the_restore_of_a_newer_one(worker_token):
    """The older backup, in which the worker was revoked, lacks the token b."""
    policy = create_policy("ab")
    revoke_in_policy(policy, Revocations((), (("desk", "a"),), (), ("a",)))
    assert worker_token not in list_valid_tokens(policy, "desk")


def test_token_of_the_restored_store_stays_valid_for_a_name_that_the_backup_has_revoked():
    policy = create_policy("abx", c3=2)
    revoke_in_policy(policy, Revocations((), (("c3", "b"), ("desk", "b")), (), tuple("abc")))
    assert list_valid_tokens(policy, "c3") == "x"


@pytest.mark.parametrize(("own_tokens", "token_count"), [("ab", 2), ("abx", 3)])
def test_lost_token_undoes_no_revocation_from_after_the_restore(own_tokens, token_count):
    policy = create_policy(own_tokens, stolen=token_count)
    revoke_in_policy(policy, Revocations((), (("desk", "b"),), (), tuple("abc")))
    assert list_valid_tokens(policy, "stolen") == ""


def test_restored_coordinator_may_have_a_revoked_name():
    policy = create_policy("ab")
    policy.coordinators["c0"] = Address("127.0.0.1", 1)
    revoke_in_policy(policy, Revocations((), (("c0", "b"),), (), tuple("ab")))
    assert not policy.revoked_nodes


async def restore_store(store, directory):  # noqa: F811
    history = (await read_history(store))[0].start_era(100)
    puts = {HISTORY_KEY: history, POLICY_KEY: create_policy("ab")}
    await store.commit({key: msgspec.json.encode(value) for key, value in puts.items()})
    guard = create_guard(store, directory, has_peers=True)
    await guard._synchronize_state()
    return guard


async def test_worker_advances_only_to_a_generation_with_its_revocations(store, tmp_path):  # noqa: F811
    """The key that this backup lacks can be in the next one that is restored."""
    guard, keys = await restore_store(store, tmp_path), ApiKeys(store)
    secret = await keys.create_key("stolen")
    key_ids = get_key_id(secret), "key-unknown"
    generation = Generation(0, 5, "lost", (0, ""), ("a",), (("desk", "b"),), key_ids, ("a", "b"))
    report_generation(guard, generation)
    assert guard.sign_successor(generation) is None and not guard.is_current
    await guard._synchronize_state()
    successor = verify_generation(guard.sign_successor(generation), AUTHORITY.token_key)
    assert successor.revocations.includes_all(generation.revocations) and guard.is_current
    assert await ApiKeys(store).authenticate_key(secret) is None


async def test_keys_beyond_the_limit_are_revoked_and_block_no_worker(store, tmp_path, monkeypatch):  # noqa: F811
    monkeypatch.setattr(revocations, "MAX_KEY_COUNT", 2)
    guard, keys = await restore_store(store, tmp_path), ApiKeys(store)
    secrets = [await keys.create_key(str(index)) for index in range(4)]
    generations = [
        Generation(0, index, "lost", revoked_key_ids=tuple(map(get_key_id, secrets[index::2])))
        for index in range(2)
    ]
    for generation in generations:
        report_generation(guard, generation)
    await guard._synchronize_state()
    assert all(map(guard.sign_successor, generations))
    assert [await ApiKeys(store).authenticate_key(secret) for secret in secrets] == [None] * 4


def test_history_of_an_earlier_release_opens():
    content = b'{"format_version":1,"era":0,"timelines":{"t":3},"revoked_token_ids":["a"]}'
    generation = msgspec.json.decode(b'[0,3,"t",[0,""],["a"]]', type=Generation)
    assert msgspec.json.decode(content, type=StoreHistory).has_generation(generation)
    assert generation.revocations == Revocations(token_ids=("a",))


@pytest.mark.multiprocess
@pytest.mark.parametrize("procedure", ["restore", "image"])
def test_revocations_outlast_the_store(tmp_path, procedure):
    with WitnessedPool(tmp_path) as pool:
        pool.create_pool("w0", "stolen")
        key, kept_key = pool.create_key("revoked"), pool.create_key("kept")
        pool.run_local_command(0, "backup", tmp_path / "backup")
        pool.save_image()

        def list_states():
            rows = map(str.split, pool.run_local_command(0, "token", "list").splitlines())
            return {row[0]: "revoked" in row for row in rows if row[1:2] == ["worker"]}

        pool.kill_nodes("stolen")
        pool.revoke_key(key)
        pool.run_local_command(0, "token", "revoke", next(iter(list_states())))
        pool.run_local_command(0, "token", "revoke-node", "stolen")
        expected_states = list_states()
        assert [*expected_states.values()] == [True, True, False]
        pool.kill_nodes("c0")
        if procedure == "restore":
            shutil.rmtree(tmp_path / "c0")
            pool.restore_copy(0)
            pool.start_coordinator(0, pool.model_path)
        else:
            pool.swap_image()
            pool.start_copy(0)
            pool.wait_for_refusal(OUTDATED_TEXT)
            pool.run_local_command(0, "confirm", "--replace")
        pool.wait_until(lambda: (answer := pool.get_answer(key["key"])) and answer[0] != 503)
        assert pool.get_answer(key["key"])[0] == 401
        assert pool.get_answer(kept_key["key"])[0] == 200
        assert list_states() == expected_states
        pool.check_service()


async def test_connected_worker_advances_after_its_oldest_key_is_dropped(
    store,  # noqa: F811
    tmp_path,
    monkeypatch,
):
    monkeypatch.setattr(revocations, "MAX_KEY_COUNT", 2)
    guard, keys, generation = await restore_store(store, tmp_path), ApiKeys(store), None
    for index in range(4):
        key_id = get_key_id(await keys.create_key(str(index)))
        await revocations.apply_revocations(
            store, guard._policies, Revocations(key_ids=(key_id,)), Revocations()
        )
        guard._urgent_change_count = guard._change_count = guard._change_count + 1
        await guard._synchronize_state()
        signed_generation = guard.sign_successor(generation)
        assert signed_generation is not None
        generation = verify_generation(signed_generation, AUTHORITY.token_key)
        assert generation.revocations.key_ids[-1] == key_id
