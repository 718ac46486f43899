import pytest

from layerpool.leader.transitions import repair_prompt_route
from layerpool.protocol.plans import create_stages


@pytest.mark.parametrize(
    ("prompt_owners", "lost_names", "expected_owners"),
    [
        ("xxyyzz", "y", "xxabzz"),
        ("xxyyzz", "xyz", ""),
        ("xxaaaa", "", "xxaaaa"),
        ("xyazzz", "x", "ayazzz"),
        ("xxxyzw", "yw", "xxxbzb"),
        ("xyxyzz", "y", "xaxbzz"),
    ],
)
def test_lost_layers_go_to_their_decode_owners(prompt_owners, lost_names, expected_owners):
    stages = repair_prompt_route(
        create_stages("aaabbb"),
        create_stages(prompt_owners),
        lambda name, _: name not in lost_names,
    )
    assert stages == create_stages(expected_owners)
