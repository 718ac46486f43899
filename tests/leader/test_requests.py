from unittest import mock

from layerpool.leader.members import Exclusion
from layerpool.leader.pipeline import PipelineController
from layerpool.leader.requests import RequestTable
from layerpool.leader.term import Phase
from layerpool.protocol.epochs import Stamp
from layerpool.protocol.messages import RequestFailure
from layerpool.protocol.plans import Holding
from layerpool.scheduler.scheduler import Scheduler
from layerpool.settings import PoolSettings
from tests.leader.test_members import ScriptedPipeline
from tests.planner.pools import Pool
from tests.scheduler.pipeline import MANIFEST, create_request


def test_starting_leader_brings_a_lagging_gateway_up_to_the_other():
    for known_counts in (2, 4), (4, 2):
        port = mock.Mock()
        identity = Stamp("pool", 0, 0, "leader", 1)
        controller = PipelineController(identity, MANIFEST, PoolSettings(), None, port, 0.0)
        for count in known_counts:
            controller.attach_request(0.0, create_request("a"), list(range(count)))
        controller.handle_tick(1.0)
        (run,) = port.publish_tokens.call_args.args[0]
        assert (run.first_token_index, run.token_ids) == (2, [2, 3])
        assert controller.scheduler.sequences["a"].output_token_ids == [0, 1, 2, 3]


def test_request_that_exceeds_the_cache_names_an_excluded_worker():
    members, scheduler, failures = ScriptedPipeline().table, mock.Mock(), []
    scheduler.expire_sequences.return_value = [RequestFailure("a", "too large")]
    requests = RequestTable(
        scheduler, mock.MagicMock(), mock.Mock(), (), mock.Mock(), failures.append
    )
    requests.expire_requests(100.0, True, members.explain_exclusion)
    members.exclude_node(100.0, "desk-01", Exclusion.ISOLATED, "no worker can connect to it")
    requests.expire_requests(100.0, True, members.explain_exclusion)
    assert [failure.reason for failure in failures] == [
        "too large",
        "too large; desk-01 is excluded: no worker can connect to it",
    ]


def test_copy_to_an_excluded_worker_does_not_postpone_the_failure_of_an_oversized_request():
    controller = create_running_controller()
    controller.members.connected["desk-01"].holdings = (Holding(0, is_urgent=True),)
    controller.members.exclude_node(100.0, "desk-01", Exclusion.ISOLATED, "no connection")
    assert controller._is_capacity_settled()


def test_only_a_move_for_memory_postpones_the_failure_of_an_oversized_request():
    controller, pool = create_running_controller(), Pool([(1, 16), (1, 16)], 8, 20, "off").run(5)
    controller.placement.planner = pool.planner
    controller.members.connected["desk-01"].holdings = (Holding(0, is_urgent=True),)  # a standby
    assert controller._is_capacity_settled()
    owner, layers = next(iter(pool.routes.get_layers().items()))
    pool.nodes[owner].memory_bytes = int(1.02 * pool.count_weight_bytes(layers))
    pool.run(2)
    assert not controller._is_capacity_settled()


def create_running_controller():
    identity = Stamp("pool", 0, 0, "leader", 1)
    controller = PipelineController(identity, MANIFEST, PoolSettings(), None, mock.Mock(), 0.0)
    controller.term.phase, controller.members = Phase.RUNNING, ScriptedPipeline().table
    controller.placement.planner = Pool([(1, 16)], 8, 0).run(2).planner
    return controller


def test_only_the_request_beyond_the_memory_fails():
    scheduler, failures = Scheduler(MANIFEST), []
    requests = RequestTable(
        scheduler, mock.MagicMock(), mock.Mock(), (), mock.Mock(), failures.append
    )
    for request_id, known_count in ("fitting", 4), ("longer", 5):
        request = create_request(request_id, prompt_length=60, max_tokens=100)
        requests.attach_request(0.0, request, list(range(known_count)))
    requests.fail_longer_requests(0.0, 64)
    assert list(scheduler.sequences) == ["fitting"]
    reason = "the request has reached 65 tokens, but the pool's memory holds the cache of 64"
    assert failures == [RequestFailure("longer", reason, is_memory_shortage=True)]
