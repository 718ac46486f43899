from layerpool.testbed.admin import AdminClient
from tests.desktop.pool_helpers import BackgroundLoad
from tests.gateway.proxy import needs_nginx, run_proxy


@needs_nginx
def test_documented_proxy_keeps_streams_through_the_leaders_death(
    start_pool, tmp_path, monkeypatch
):
    pool = start_pool(workers=2, coordinator_count=3)
    authority_path = pool.get_data_directory("coordinator-1") / "authority.pem"
    monkeypatch.setenv("SSL_CERT_FILE", str(authority_path))
    with run_proxy(pool, tmp_path) as url:
        admin = AdminClient([url], pool.admin_key)
        with BackgroundLoad([url], pool.api_key, pool.model.path, retry_refusals=True) as load:
            pool.kill_host(admin.get_status().pipelines[0].leader)
            load.wait_for_new_request()
        assert all(admin.is_ready() for _ in pool.urls)
