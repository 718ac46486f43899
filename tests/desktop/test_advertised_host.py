import pytest

from layerpool.desktop import advertised_host
from layerpool.desktop.advertised_host import HostSelector
from layerpool.desktop.network import Interface
from layerpool.settings import Address

HOSTS = {
    "lo": "127.0.0.1",
    "docker0": "172.17.0.1",
    "tun0": "10.8.0.5",
    "eth1": "10.9.0.5",
    "eth0": "192.0.2.5",
}
ADDRESSES = {name: Address(f"coordinator-on-{name}", 7400) for name in HOSTS}


@pytest.fixture
def interfaces(monkeypatch):
    interfaces = [
        Interface(name, host, 1000 if name == "eth0" else 100) for name, host in HOSTS.items()
    ]
    monkeypatch.setattr(advertised_host, "list_interfaces", lambda: interfaces)
    return interfaces


def select_host(selector, route_names, pool_network="eth0"):
    source_hosts = {ADDRESSES[name]: HOSTS[name] for name in route_names}
    return selector.select_host(source_hosts, [ADDRESSES[pool_network]])


@pytest.mark.parametrize(
    ("route_names", "pool_network", "expected_name"),
    [
        (["lo"], "lo", "eth0"),
        (["lo", "docker0", "eth0"], "eth0", "eth0"),
        (["eth1", "eth0"], "eth0", "eth0"),
        (["lo", "eth0", "eth1"], "eth1", "eth1"),
        (["tun0"], "eth0", "tun0"),
        (["tun0", "eth1"], "eth0", "eth1"),
        (["eth0", "tun0"], "tun0", "tun0"),
    ],
)
def test_host_is_on_the_pools_network_whichever_connection_is_first(
    interfaces, route_names, pool_network, expected_name
):
    for names in (route_names, route_names[::-1]):
        selector = HostSelector("0.0.0.0", None)
        select_host(selector, names[:1], pool_network)
        assert select_host(selector, names, pool_network) == HOSTS[expected_name]


def test_options_have_priority_over_routes(interfaces):
    assert select_host(HostSelector("192.0.2.105", None), ["eth0"]) == "192.0.2.105"
    assert select_host(HostSelector("192.0.2.105", "desk.example"), ["eth0"]) == "desk.example"


def test_host_survives_a_failed_probe_until_the_worker_registers_again(interfaces):
    selector = HostSelector("0.0.0.0", None)
    assert select_host(selector, ["tun0", "eth0"]) == HOSTS["eth0"]
    assert select_host(selector, ["tun0"]) == HOSTS["eth0"]
    selector.clear_selection()
    assert select_host(selector, ["tun0"]) == HOSTS["tun0"]


def test_route_from_a_lost_address_is_ignored_before_its_connection_times_out(interfaces):
    selector = HostSelector("0.0.0.0", None)
    assert select_host(selector, ["lo", "eth0"]) == HOSTS["eth0"]
    interfaces[-1] = Interface("eth0", "192.0.2.6", 1000)
    assert select_host(selector, ["lo", "eth0"]) == "192.0.2.6"


def test_host_follows_the_pool_to_another_network(interfaces):
    selector = HostSelector("0.0.0.0", None)
    for name in ("eth0", "eth1"):
        assert select_host(selector, ["eth0", "eth1"], pool_network=name) == HOSTS[name]


def test_worker_on_loopback_follows_dhcp_but_not_an_unplugged_cable(interfaces):
    selector = HostSelector("0.0.0.0", None)
    for lan_hosts, expected_host in [
        ([], HOSTS["docker0"]),
        (["192.0.2.5"], "192.0.2.5"),
        ([], "192.0.2.5"),
        (["192.0.2.6"], "192.0.2.6"),
        (["192.0.2.7", "192.0.2.6"], "192.0.2.6"),
    ]:
        interfaces[2:] = [Interface("eth0", host, 0) for host in lan_hosts]
        assert select_host(selector, ["lo"], "lo") == expected_host
