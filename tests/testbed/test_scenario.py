from pathlib import Path

import pytest

from layerpool.errors import LayerpoolError
from layerpool.testbed.demo import DEMO_SCENARIO
from layerpool.testbed.scenario import read_scenario

SCENARIO_DIRECTORY = Path(__file__).parents[2] / "benchmarks" / "scenarios"
SWITCH = '{ name = "east", uplink_mbit_s = 1000 }'
THROTTLE = 'action = "throttle", target = "most_decode_layers", factor = 0.15'


@pytest.mark.parametrize("path", sorted(SCENARIO_DIRECTORY.glob("*.toml")), ids=lambda p: p.stem)
def test_bom_and_crlf_do_not_change_a_scenario(path, tmp_path):
    copy = tmp_path / "windows.toml"
    copy.write_bytes(b"\xef\xbb\xbf" + path.read_bytes().replace(b"\n", b"\r\n"))
    assert read_scenario(copy) == read_scenario(path)


def test_count_expands_to_numbered_nodes():
    nodes = read_scenario(SCENARIO_DIRECTORY / "company.toml").expand_nodes()
    assert len(nodes) == 300
    assert (nodes[31].name, nodes[31].speed, nodes[31].link_mbit_s) == ("studio-1", 0.8, 1000)


@pytest.mark.parametrize(
    ("old", "new", "expected_text"),
    [
        ("concurrency = 24", "concurency = 24", "concurency"),
        ("concurrency = 24", "concurrency = 24\nrequests_per_hour = 5", "exactly one"),
        ("speed = 0.6", "speed = 1.5", "nodes[1].speed"),
        ("speed = 0.6", "speed = nan", "nodes[1].speed"),
        ("duration_s = 25", "duration_s = inf", "duration_s"),
        ('name = "laptop"', 'name = "desktop"', "'desktop' 2 times"),
        ('name = "laptop"', 'name = "origin"', "reserved"),
        ('name = "laptop"', 'name = "../laptop"', "nodes[2].name"),
        ("[network]", 'layer_cost_factors = { "20" = 2.0 }\n[network]', "layer_cost_factors"),
        ("speed = 0.6", 'speed = 0.6, switch = "east"', "nodes[1].switch"),
        ("[network]", f"[network]\nswitches = [{SWITCH}, {SWITCH}]", "'east' 2 times"),
        ("[network]", '[network]\nswitches = [{ name = "east" }]', "uplink_mbit_s"),
        (THROTTLE, 'action = "reclaim", target = "origin"', "needs a node"),
        ("at_s = 5", "at_s = 25", "events[0].at_s"),
        ('"most_decode_layers"', '"layer:20"', "events[0].target"),
        ('"most_decode_layers"', '["laptop", "tablet"]', "'tablet'"),
        (", factor = 0.15", "", "requires the key `factor`"),
        (THROTTLE, THROTTLE + ', disk = "old"', "does not accept the key `disk`"),
        (THROTTLE, 'action = "reboot", target = "laptop"', "events[0].action"),
        (THROTTLE, 'action = "start", target = "laptop"', "online = false"),
        (THROTTLE, 'action = "drain", target = "leader"', "needs a node"),
        (THROTTLE, 'action = "partition", target = "laptop", peer = "x"', "events[0].peer"),
    ],
)
def test_error_names_the_file_and_the_key(tmp_path, old, new, expected_text):
    path = tmp_path / "invalid.toml"
    path.write_text(DEMO_SCENARIO.replace(old, new))
    with pytest.raises(LayerpoolError) as error:
        read_scenario(path)
    assert str(path) in str(error.value)
    assert expected_text in str(error.value)
