"""The `model` and `reference` commands."""

import json
import sys
from enum import StrEnum
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Any

import typer

from layerpool.cli.access import AdminKeyOption, ClusterOption, JsonOption, UrlOption, find_pool
from layerpool.errors import LayerpoolError

if TYPE_CHECKING:
    from layerpool.models.interface import ModelManifest

ModelPath = Annotated[Path, typer.Argument(metavar="MODEL", help="A model directory.")]
OutputPath = Annotated[Path, typer.Argument(metavar="DIR", help="The model directory to create.")]


class InputType(StrEnum):
    F32 = "F32"
    BF16 = "BF16"


class Quantization(StrEnum):
    INT8 = "int8"
    INT4 = "int4"


SOURCE_HELP = (
    "A checkpoint directory, a .gguf file, or Hugging Face's NAME or NAME/FILE.gguf, "
    "optionally with @REVISION."
)
# Off by default because it changes the model's output; see journal/quantization.md.
QuantizeOption = Annotated[
    Quantization | None,
    typer.Option(
        "--quantize",
        case_sensitive=False,
        help="Round the weights to 8 or 4 bits: smaller and faster, but less accurate.",
    ),
]
# BF16 is off by default because of its logit error; see journal/exact-kernels.md.
InputTypeOption = Annotated[
    InputType,
    typer.Option(
        case_sensitive=False,
        help="Precision of matrix multiplication inputs. BF16 is less accurate, "
        "and faster on processors with AVX-512 BF16.",
    ),
]


def register_commands(app: typer.Typer) -> None:
    model_app = typer.Typer(
        help="Create, inspect, import, verify and extract models.", no_args_is_help=True
    )
    model_app.command("create")(create_synthetic_model)
    model_app.command("inspect")(inspect_model)
    model_app.command("import")(import_model)
    model_app.command("verify")(verify_model)
    model_app.command("extract")(extract_layers)
    app.add_typer(model_app, name="model")
    app.command("reference")(run_reference)


def _declare_option(description: str) -> Any:
    return typer.Option(help=description, rich_help_panel="Model (overrides --scenario)")


def create_synthetic_model(
    directory: OutputPath,
    scenario: Annotated[
        Path | None, typer.Option(help="Take sizes and costs from this scenario file.")
    ] = None,
    scale: Annotated[int, typer.Option(min=1, help="Divide every byte size by this.")] = 1,
    name: Annotated[str, typer.Option(help="The model's name in the API.")] = "synthetic",
    weights: Annotated[
        bool, typer.Option(help="Write the layer files, or only compute their digests.")
    ] = True,
    layer_count: Annotated[int | None, _declare_option("Default 8.")] = None,
    layer_weight_bytes: Annotated[int | None, _declare_option("Default 1000000.")] = None,
    cache_bytes_per_token: Annotated[int | None, _declare_option("Per layer. Default 256.")] = None,
    activation_bytes: Annotated[int | None, _declare_option("Per token. Default 1024.")] = None,
    max_context_tokens: Annotated[int | None, _declare_option("Default 8192.")] = None,
    batch_cost_ms: Annotated[float | None, _declare_option("Per layer and microbatch.")] = None,
    token_cost_ms: Annotated[float | None, _declare_option("Per layer and token.")] = None,
    context_cost_ms: Annotated[
        float | None, _declare_option("Per layer and 1,000 attended tokens.")
    ] = None,
    seed: Annotated[int | None, _declare_option("Seed of the weights. Default 0.")] = None,
) -> None:
    """Create a synthetic model."""
    import msgspec

    from layerpool.models.synthetic import SyntheticConfig, create_model
    from layerpool.models.synthetic.config import read_scenario_config

    options = {
        "layer_count": layer_count,
        "layer_weight_bytes": layer_weight_bytes,
        "cache_bytes_per_token": cache_bytes_per_token,
        "activation_bytes": activation_bytes,
        "max_context_tokens": max_context_tokens,
        "batch_cost_ms": batch_cost_ms,
        "token_cost_ms": token_cost_ms,
        "context_cost_ms": context_cost_ms,
        "seed": seed,
    }
    config = msgspec.structs.replace(
        read_scenario_config(scenario) if scenario else SyntheticConfig(),
        **{key: value for key, value in options.items() if value is not None},
    )
    _print_summary(create_model(directory, config.divide_byte_sizes(scale), name, weights))


def _declare_load_option(description: str) -> Any:
    return typer.Option(min=1, max=10**7, help=description, rich_help_panel="Load to estimate for")


def inspect_model(
    source: Annotated[str, typer.Argument(help=f"{SOURCE_HELP} Or a model directory.")],
    quantization: QuantizeOption = None,
    input_type: InputTypeOption = InputType.F32,
    streams: Annotated[int | None, _declare_load_option("Requests at once. Default 16.")] = None,
    prompt_tokens: Annotated[int | None, _declare_load_option("Per request. Default 500.")] = None,
    output_tokens: Annotated[int | None, _declare_load_option("Per request. Default 500.")] = None,
    as_json: JsonOption = False,
    urls: UrlOption = None,
    key: AdminKeyOption = None,
    cluster: ClusterOption = None,
) -> None:
    """Show what a model needs, whether it fits the running pool, and how fast it would be there.

    Downloads no weights. Each worker times a layer of the model's shape between its other work.
    """
    from layerpool.cli.inspection import print_inspection
    from layerpool.models.llama.inspection import inspect_source

    load_options = (streams, prompt_tokens, output_tokens)
    print_inspection(
        inspect_source(source, quantization.value if quantization else None, input_type.value),
        lambda: find_pool(urls, key, cluster),
        load_options,
        is_estimate_required=any(load_options),
        as_json=as_json,
    )


def import_model(
    source: Annotated[str, typer.Argument(help=SOURCE_HELP)],
    directory: OutputPath,
    quantization: QuantizeOption = None,
    tokenizer: Annotated[
        str | None,
        typer.Option(help="Take the tokenizer and the chat template from this name or directory."),
    ] = None,
    input_type: InputTypeOption = InputType.F32,
) -> None:
    """Convert a Llama, Mistral, Mixtral, Qwen2 or Qwen3 checkpoint to a model directory."""
    from layerpool.models.llama import import_checkpoint

    manifest = import_checkpoint(
        source, directory, input_type.value, quantization.value if quantization else None, tokenizer
    )
    _print_summary(manifest)


def verify_model(model_path: ModelPath) -> None:
    """Check every layer file of a model directory against its checksum."""
    from layerpool.models.directory import open_model

    model = open_model(model_path)
    model.check_layer_files(reads_content=True)
    _print_summary(model.manifest)


def extract_layers(
    model_path: ModelPath,
    layers: Annotated[str, typer.Option(help="Comma-separated layer indexes, such as 3,4,5.")],
    output_directory: Annotated[Path, typer.Option(help="A worker's DATA/layers directory.")],
) -> None:
    """Write layer files to a worker's disk, so that it does not have to fetch them."""
    from layerpool.models.directory import open_model

    try:
        layer_indexes = [int(item) for item in layers.split(",")] if layers else []
    except ValueError:
        raise LayerpoolError(f"--layers is {layers!r}; expected comma-separated integers") from None
    model = open_model(model_path)
    for layer_index in layer_indexes:
        model.extract_layer(layer_index, output_directory)


def run_reference(model_path: ModelPath) -> None:
    """Generate the correct tokens on this machine alone.

    Reads JSON lines from standard input, with prompt (text or token ids), max_tokens and
    optionally the HTTP API's sampling parameters, such as seed, temperature, penalties,
    response_format and tools. After the end of the input, writes a JSON line with token_ids for
    each, and with logprobs if it asks for them.
    """
    from layerpool.models.exact_json import parse_number
    from layerpool.models.files import read_manifest
    from layerpool.models.reference import generate_results

    read_manifest(model_path)  # fail before blocking on standard input
    requests = []
    for line_number, line in enumerate(sys.stdin.buffer, start=1):
        if line.strip():
            try:
                requests.append(json.loads(line, parse_float=parse_number))
            except ValueError as error:
                raise LayerpoolError(f"line {line_number} is not valid JSON: {error}") from error
    for result in generate_results(model_path, requests):
        typer.echo(json.dumps(result))


def _print_summary(manifest: "ModelManifest") -> None:
    typer.echo(
        f"{manifest.name}: {manifest.layer_count} layers, {manifest.weight_bytes / 1e9:.3f} GB, "
        f"digest {manifest.digest}"
    )
