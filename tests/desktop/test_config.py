import re
from pathlib import Path

import pytest

from layerpool.configuration import ConfigurationError
from layerpool.desktop.config import WorkerConfig, get_configured_caps, load_worker_config
from layerpool.desktop.joining import CoordinatorAddresses, read_join_token
from layerpool.desktop.network import Interface, parse_coordinator_address, select_host
from layerpool.security.tokens import JoinToken
from layerpool.settings import Address

SAMPLE = """\
# Bureau de Zoë
name = "desk-07"
data_directory = "state"
memory_gb = 24

[[schedule]]
days = ["mon", "fri"]
start = "9:00"
end = "18:00"
memory_gb = 8
"""


def load_content(tmp_path, content, **options):
    path = tmp_path / "worker.toml"
    path.write_bytes(content if isinstance(content, bytes) else content.encode())
    return load_worker_config(path, options)


def test_bom_and_crlf_give_the_same_configuration(tmp_path):
    config = load_content(tmp_path, SAMPLE)
    assert (config.name, config.memory_gb, config.schedule[0].memory_gb) == ("desk-07", 24, 8)
    assert load_content(tmp_path, SAMPLE.replace("\n", "\r\n").encode("utf-8-sig")) == config


def test_join_file_option_overrides_the_token_in_the_file(tmp_path):
    (tmp_path / "token.txt").write_text("new")
    config = load_content(tmp_path, 'join = "old"', join_file=tmp_path / "token.txt")
    assert read_join_token(config) == "new"


def test_options_take_precedence_and_paths_are_relative_to_the_file(tmp_path):
    config = load_content(tmp_path, SAMPLE, memory_gb=4.0, name=None)
    assert (config.name, config.memory_gb) == ("desk-07", 4)
    assert config.data_directory == str(tmp_path / "state")


@pytest.mark.parametrize(
    ("content", "expected_text"),
    [
        (SAMPLE.replace("memory_gb = 24", "memory_bg = 24"), "memory_bg"),
        (SAMPLE.replace("24", '"24 GB"'), "memory_gb"),
        (SAMPLE.replace("24", "nan"), "memory_gb"),
        (SAMPLE.replace("24", "24,5"), "line 4"),
        (SAMPLE.replace('"fri"', '"friday"'), "schedule[0].days[1]"),
        (SAMPLE.replace("18:00", "6pm"), "`end` is '6pm'"),
        (SAMPLE.replace("18:00", "09:00"), "`start` equals `end`"),
        (SAMPLE.replace("memory_gb = 8", ""), "sets none of"),
        (SAMPLE.encode("utf-16"), "save the file as UTF-8"),
        (b"#" * 10_000_001, "exceeds"),
    ],
    ids=lambda value: str(value[:20]),
)
def test_error_names_the_file_and_the_cause(tmp_path, content, expected_text):
    with pytest.raises(ConfigurationError, match=r"worker\.toml: .*" + re.escape(expected_text)):
        load_content(tmp_path, content)


def test_missing_file_and_invalid_option_are_named(tmp_path):
    with pytest.raises(ConfigurationError, match=r"absent\.toml"):
        load_worker_config(tmp_path / "absent.toml", {})
    with pytest.raises(ConfigurationError, match="--cpu-fraction"):
        load_worker_config(None, {"cpu_fraction": 50.0})


def test_documented_example_loads_and_every_key_is_documented(tmp_path):
    manual = (Path(__file__).parents[2] / "docs/configuration.md").read_text(encoding="utf-8")
    example = re.search(r"```toml\n(# worker\.toml.*?)```", manual, re.DOTALL)[1]
    assert len(load_content(tmp_path, example).schedule) == 2
    assert [key for key in WorkerConfig.__struct_fields__ if f"`{key}`" not in manual] == []


def test_default_disk_cap_counts_cached_layers_as_free(tmp_path, monkeypatch):
    monkeypatch.setattr("shutil.disk_usage", lambda _: type("Usage", (), {"free": 3000}))
    (tmp_path / "layers").mkdir()
    (tmp_path / "layers/a.bin").write_bytes(bytes(1000))
    assert get_configured_caps(WorkerConfig(data_directory=str(tmp_path))).disk_bytes == 2000


def test_join_file_may_have_a_bom_and_crlf(tmp_path):
    (tmp_path / "token").write_bytes("abc\r\n".encode("utf-8-sig"))
    assert read_join_token(WorkerConfig(join_file=str(tmp_path / "token"))) == "abc"


def test_wired_lan_is_preferred_to_vpn_container_and_wireless_interfaces():
    interfaces = [
        Interface("lo", "127.0.0.1", 0),
        Interface("eth1", "169.254.3.4", 10000),
        Interface("docker0", "172.17.0.1", 10000),
        Interface("tun0", "10.8.0.2", 10000),
        Interface("layerpool26", "198.19.52.1", 10000),
        Interface("vEthernet (WSL)", "172.20.0.1", 10000),
        Interface("wlan0", "192.168.2.9", 0),
        Interface("enp3s0", "192.168.1.9", 1000),
    ]
    assert select_host(interfaces) == "192.168.1.9"
    assert select_host(interfaces[:-1]) == "192.168.2.9"
    assert select_host([]) == "127.0.0.1"


def test_coordinator_address_has_a_default_port():
    assert parse_coordinator_address("office") == ("office", 7400)
    assert parse_coordinator_address("office:7500") == ("office", 7500)


@pytest.mark.parametrize("text", ["", ":7400", "office:", "office:70000", "http://office:7400"])
def test_invalid_coordinator_address_is_refused(text):
    with pytest.raises(ConfigurationError, match="HOST:PORT"):
        parse_coordinator_address(text)


def test_addresses_outlive_the_token_and_follow_the_saved_members(tmp_path):
    path = tmp_path / "addresses.json"
    token = JoinToken("worker", b"fingerprint", "id", b"secret", (Address("first", 7400),))
    CoordinatorAddresses(WorkerConfig(coordinators=("second",)), token, path).save_addresses()
    addresses = CoordinatorAddresses(WorkerConfig(), None, path)
    assert [address.host for address in addresses] == ["second", "first"]
    path.write_text('[["third", 7400]]')
    assert list(addresses) == [Address("third", 7400)]


@pytest.mark.parametrize(
    ("content", "cause"),
    [
        ("memory_gb =\xa024\n", "line 1, .* U\\+00A0 NO-BREAK SPACE"),
        ("\r\nmemory_gb\xa0= 24\r\n", "line 2, .* U\\+00A0 NO-BREAK SPACE"),
        ("memory_gb = 24\u200b", "ZERO WIDTH SPACE"),
        ("name = \u201cdesk\u201d", "LEFT DOUBLE QUOTATION MARK"),
        (f"```toml\n{SAMPLE}```\n", "line 1, .* Markdown code fence"),
        (f"{SAMPLE}  ```", "Markdown code fence"),
    ],
)
def test_syntax_error_names_what_was_pasted(tmp_path, content, cause):
    with pytest.raises(ConfigurationError, match=cause):
        load_content(tmp_path, content)
