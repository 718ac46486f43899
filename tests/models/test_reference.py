import json

import pytest
import typer
from typer.testing import CliRunner

from layerpool.cli.model import register_commands
from layerpool.errors import LayerpoolError
from layerpool.models import reference
from layerpool.models.directory import open_model
from layerpool.models.reference import generate_reference, verify_streams
from layerpool.models.reference_requests import InvalidRequestError
from layerpool.models.synthetic import SyntheticConfig, create_model
from layerpool.models.synthetic.vocabulary import END_TOKEN_ID

REQUESTS = [
    {
        "prompt": list(range(1 + 37 * seed)),
        "seed": seed,
        "max_tokens": 20 + seed,
        "temperature": seed % 3 / 2,
        "top_k": seed % 2 * 20,
        "ignore_eos": True,
    }
    for seed in range(10)
]


@pytest.fixture(scope="module")
def model_path(tmp_path_factory):
    path = tmp_path_factory.mktemp("model")
    create_model(path, SyntheticConfig(3, max_context_tokens=4096), write_weights=False)
    return path


@pytest.fixture(scope="module")
def outputs(model_path):
    return generate_reference(model_path, REQUESTS)


def run_command(*arguments, stdin=None):
    app = typer.Typer()
    register_commands(app)
    return CliRunner().invoke(app, list(map(str, arguments)), stdin, catch_exceptions=False)


def test_batched_generation_equals_single_requests(model_path, outputs):
    assert [len(ids) for ids in outputs] == [request["max_tokens"] for request in REQUESTS]
    assert outputs == [generate_reference(model_path, [request])[0] for request in REQUESTS]
    assert generate_reference(model_path, []) == verify_streams(model_path, [], 2) == []


def test_end_token_ends_a_stream_unless_ignored(model_path):
    request = {"prompt": "hello", "max_tokens": 3000}
    ended, ignored = generate_reference(model_path, [request, {**request, "ignore_eos": True}])
    assert ended == ignored[: ignored.index(END_TOKEN_ID) + 1]
    streams = [{**request, "token_ids": token_ids} for token_ids in (ended, ignored)]
    assert verify_streams(model_path, streams, 1) == [None, len(ended)]


@pytest.mark.multiprocess
@pytest.mark.parametrize("process_count", [1, 2])
def test_verification_finds_the_first_wrong_token(model_path, outputs, monkeypatch, process_count):
    monkeypatch.setattr(reference, "_TOKEN_LAYERS_PER_PROCESS", 1)
    monkeypatch.setattr(reference, "_VERIFY_GROUP_BYTES", 500_000)
    cases = [
        (outputs[0], None),
        (outputs[1][:5], None),
        ([], None),
        ([outputs[3][0] ^ 1, *outputs[3][1:]], 0),
        ([*outputs[4][:-1], outputs[4][-1] ^ 1], len(outputs[4]) - 1),
        (outputs[5][:4] + outputs[5][5:], 4),
        (outputs[6][:4] + outputs[6][3:], 4),
        ([*outputs[7][:2], 10**30, *outputs[7][3:]], 2),
        ([*outputs[8], 300], len(outputs[8])),
        (outputs[9], None),
    ]
    streams = [{**item, "token_ids": case[0]} for item, case in zip(REQUESTS, cases, strict=True)]
    assert verify_streams(model_path, streams, process_count) == [case[1] for case in cases]


def test_refused_stream_has_no_wrong_token(model_path):
    stream = {"prompt": [1], "max_tokens": 10**6, "token_ids": []}
    assert verify_streams(model_path, [stream], 1) == [None]


@pytest.mark.parametrize(
    ("changes", "message"),
    [
        ({"prompt": ""}, "prompt is empty"),
        ({"prompt": [-1]}, "token id outside"),
        ({"prompt": [10**30]}, "token id outside"),
        ({"prompt": None}, "prompt"),
        ({"max_tokens": 0}, "max_tokens"),
        ({"max_tokens": 4096}, "max_context_tokens 4096"),
        ({"temperature": float("nan")}, "temperature"),
        ({"top_p": 2}, "top_p"),
        ({"seed": "1"}, "seed"),
    ],
)
def test_invalid_request_names_the_request_and_the_field(model_path, changes, message):
    with pytest.raises(InvalidRequestError, match=f"request 2: .*{message}"):
        generate_reference(model_path, [REQUESTS[0], {**REQUESTS[0], **changes}])


def test_reference_command_accepts_bom_and_crlf(model_path, outputs):
    content = "\ufeff" + "".join(json.dumps(request) + "\r\n\r\n" for request in REQUESTS)
    lines = run_command("reference", model_path, stdin=content.encode()).stdout.splitlines()
    assert [json.loads(line) for line in lines] == [{"token_ids": ids} for ids in outputs]


@pytest.mark.parametrize("line", [b"{", b"\xff"])
def test_reference_command_names_the_invalid_line(model_path, line):
    with pytest.raises(LayerpoolError, match="line 2 is not valid JSON"):
        run_command("reference", model_path, stdin=b"{}\n" + line)


def test_create_and_extract_commands(tmp_path):
    scenario, model_path, layers_path = tmp_path / "a.toml", tmp_path / "model", tmp_path / "layers"
    table = '[model]\r\nlayer_weight_bytes = 30_001\r\nlayer_cost_factors = { "1" = 2 }\r\n'
    scenario.write_bytes(table.encode("utf-8-sig"))
    create_arguments = ["model", "create", model_path, "--scenario", scenario, "--no-weights"]
    run_command(*create_arguments, "--scale", 3, "--layer-count", 4)
    manifest = open_model(model_path).manifest
    assert [layer.size_bytes for layer in manifest.layers] == [10_000] * 4
    assert (manifest.activation_bytes, manifest.cache_bytes_per_token) == (341, 85)

    extract_arguments = ["model", "extract", model_path, "--output-directory", layers_path]
    run_command(*extract_arguments, "--layers", "1,3")
    expected_digests = {manifest.layers[index].digest for index in (1, 3)}
    assert {path.stem for path in layers_path.iterdir()} == expected_digests
    with pytest.raises(LayerpoolError, match="layer index 4"):
        run_command(*extract_arguments, "--layers", "4")

    scenario.write_text("[model]\nlayer_cuont = 3")
    with pytest.raises(LayerpoolError, match=r"a\.toml.*layer_cuont"):
        run_command(*create_arguments)
