"""A coordinator reports a store that takes no writes, and takes work again after its restart."""

from layerpool.simulation.store import StoreClient
from layerpool.store.interface import StoreUnavailableError
from tests.known_issues import parametrize_trigger
from tests.simulation import test_planned_moves
from tests.simulation.test_usage_after_failures import start_pool_with_three_coordinators

start_pool = test_planned_moves.start_pool


@parametrize_trigger("renews_lease", False, True, "SQLite renews a lease without its disk")
def test_coordinator_whose_disk_takes_no_write_is_not_ready(start_pool, monkeypatch, renews_lease):
    async def refuse_call(*arguments, **options):
        raise StoreUnavailableError("the disk hangs")

    pool = start_pool([8])
    for name in ["commit"] if renews_lease else ["commit", "renew_lease", "grant_lease"]:
        monkeypatch.setattr(StoreClient, name, refuse_call)
    pool.checker.record_fault()
    client = pool.start_stream(4, 1)
    pool.run_for(25)
    assert client.request_id or not pool.coordinators[0].service.is_ready()


@parametrize_trigger("is_restarted", False, True, "only a leaderless pipeline is assigned")
def test_each_coordinator_leads_one_of_three_pipelines(is_restarted):
    with start_pool_with_three_coordinators([8] * 3, pipeline_count=3) as pool:
        if is_restarted:
            machine = pool.coordinators[-1]
            machine.process.kill(resets_connections=True)
            pool.run_for(10)
            machine.start_process()
            pool.run_for(120)
        assert [len(machine.leaders) for machine in pool.coordinators] == [1, 1, 1]
