from layerpool.testbed.admin import AdminClient


def test_other_machines_read_the_announced_step(local_pool):
    machine = AdminClient(local_pool.urls, local_pool.admin_key)
    assert machine.find_step_time("settle") is None
    local_pool.admin.announce_step("settle", 1_800_000_000.25)
    assert machine.find_step_time("settle") == 1_800_000_000.25
    assert machine.find_step_time("measure") is None
