import contextlib
import http.client
import json
import ssl
from pathlib import Path
from urllib.parse import urlsplit

import pytest

from layerpool.testbed.admin import AdminClient
from tests.desktop.conftest import lan, run_ip  # noqa: F401
from tests.desktop.pool_helpers import BackgroundLoad
from tests.gateway.proxy import needs_nginx, read_documented_block, run_proxy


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


@needs_nginx
@pytest.mark.usefixtures("lan")
def test_documented_proxy_cuts_the_stream_of_a_coordinator_without_power(start_pool, tmp_path):
    for line in read_documented_block("ini").splitlines():  # affects only the test's namespace
        name, value = line.split(" = ")
        try:
            Path("/proc/sys", *name.split(".")).write_text(value)
        except OSError as error:
            pytest.skip(f"cannot set {name}: {error}")
    pool = start_pool(workers=2, coordinator_count=3)
    context = ssl.create_default_context(
        cafile=pool.get_data_directory("coordinator-0") / "authority.pem"
    )
    with run_proxy(pool, tmp_path) as url:
        connection = http.client.HTTPSConnection(urlsplit(url).netloc, timeout=40, context=context)
        body = {"prompt": "a", "max_tokens": 4000, "ignore_eos": True, "stream": True}
        headers = {"Authorization": f"Bearer {pool.api_key}"}
        connection.request("POST", "/v1/completions", json.dumps(body), headers)
        response = connection.getresponse()
        assert response.status == 200
        # Each coordinator's HTTP port stops sending packets, and closes no connection.
        run_ip("rule add priority 100 lookup local")
        run_ip("rule delete priority 0")
        for port in (urlsplit(item).port for item in pool.urls):
            run_ip(f"rule add priority 10 ipproto tcp sport {port} blackhole")
        with pytest.raises(http.client.IncompleteRead):
            response.read()
        connection.close()


@needs_nginx
def test_documented_proxy_relays_refusals_while_a_coordinator_is_dead(start_pool, tmp_path):
    pool = start_pool(workers=1, coordinator_count=3)
    context = ssl.create_default_context(
        cafile=pool.get_data_directory("coordinator-0") / "authority.pem"
    )
    # nginx keeps a body of this size in a file.
    body = json.dumps({"prompt": "a", "max_tokens": 1}) + " " * 100_000

    def send_request(url):
        connection = http.client.HTTPSConnection(urlsplit(url).netloc, timeout=40, context=context)
        with contextlib.closing(connection):
            headers = {"Authorization": f"Bearer {pool.api_key}"}
            connection.request("POST", "/v1/completions", body, headers)
            response = connection.getresponse()
            return response.status, response.getheader("Retry-After"), response.read()

    with run_proxy(pool, tmp_path) as url:
        admin = AdminClient(pool.urls, pool.admin_key)
        leader = admin.get_status().pipelines[0].leader
        pool.kill_host("desk-0")
        pool.wait_until(lambda: not admin.get_status().is_admitting, "refusals", 30)
        pool.kill_host("coordinator-1" if leader == "coordinator-2" else "coordinator-2")
        for _ in range(9):  # nginx starts with each coordinator in turn
            status, retry_after, content = send_request(url)
            assert (status, retry_after) == (503, "2")
            assert json.loads(content)["error"]["code"] in ("pool_unavailable", "store_unavailable")
