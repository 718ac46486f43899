"""The `chat` command."""

import asyncio
import contextlib
import io
import sys
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Any

import typer
from platformdirs import user_state_path

from layerpool.cli.access import (
    ApiKeyOption,
    ClusterOption,
    PoolAccess,
    UrlOption,
    find_pool,
)
from layerpool.errors import LayerpoolError
from layerpool.security.key_digests import get_key_id

if TYPE_CHECKING:
    from layerpool.client import ChunkStream


def run_chat(
    message: Annotated[
        str | None, typer.Argument(help="Answer this message and exit.", show_default=False)
    ] = None,
    system: Annotated[str | None, typer.Option(help="The system prompt.")] = None,
    max_tokens: Annotated[
        int, typer.Option(parser=int, min=1, help="The limit for each answer.")
    ] = 512,
    temperature: float = 0.7,
    seed: int | None = None,
    urls: UrlOption = None,
    key: ApiKeyOption = None,
    cluster: ClusterOption = None,
) -> None:
    """Hold a conversation with the pool's model. Each input line is one message."""
    _validate_text(system or "", "--system")
    pool = find_pool(urls, key, cluster, is_admin=False)
    messages = [{"role": "system", "content": system}] if system else []
    options = {"temperature": temperature, "seed": seed}

    def send_message(text: str) -> None:
        _validate_text(text, "the message")
        question = {"role": "user", "content": text}
        body = options | {"messages": [*messages, question]}
        answer = asyncio.run(_print_answer(pool, body, max_tokens))
        messages.extend([question, {"role": "assistant", "content": answer}])

    if isinstance(sys.stdin, io.TextIOWrapper):
        sys.stdin.reconfigure(errors="surrogateescape")  # as for the arguments
    if message is not None:
        send_message(message)
    elif not sys.stdin.isatty():
        for line in filter(str.strip, sys.stdin):
            send_message(line.strip())
    else:
        typer.echo("Ctrl-C stops an answer; Ctrl-D exits.", err=True)
        while (text := _read_message()) is not None:
            try:
                if text:
                    send_message(text)
            except KeyboardInterrupt:
                typer.echo()
            except LayerpoolError as error:
                typer.echo(f"error: {error}", err=True)


def _validate_text(text: str, name: str) -> None:
    try:
        text.encode()
    except UnicodeEncodeError as error:
        raise LayerpoolError(f"{name} is not valid UTF-8 at character {error.start + 1}") from error


def _read_message() -> str | None:
    try:
        return input("> ").strip()
    except (EOFError, KeyboardInterrupt):
        typer.echo()
        return None


async def _print_answer(pool: PoolAccess, body: dict[str, Any], max_tokens: int) -> str:
    """Print the answer as it streams, and return its text.

    `max_tokens` applies here: the pool would refuse it once fewer context tokens are free.
    """
    from layerpool.client import AsyncClient

    texts = []
    is_after_reasoning = False
    async with AsyncClient(pool.urls, pool.key) as client, contextlib.AsyncExitStack() as stack:
        directory = user_state_path("layerpool") / "unreleased-streams.v1" / get_key_id(pool.key)
        for path in directory.glob("*"):
            if await client.release_stream(path.name):
                path.unlink(missing_ok=True)
        chunks = client.stream_chat(body)
        stack.push_async_callback(_release_answer, chunks, directory)
        async for chunk in chunks:
            delta = chunk["choices"][0]["delta"]
            if reasoning := delta.get("reasoning_content"):
                typer.secho(reasoning, nl=False, err=True, dim=True)
                is_after_reasoning = True
            if is_after_reasoning and delta["content"]:
                typer.echo("\n", err=True)
                is_after_reasoning = False
            texts.append(delta["content"])
            typer.echo(texts[-1], nl=False)
            if len(texts) == max_tokens:
                break
    typer.echo()
    return "".join(texts)


async def _release_answer(chunks: "ChunkStream", directory: Path) -> None:
    """Leave a release that fails to the next message, which the reservation would block."""
    is_released = False
    try:
        is_released = await chunks.release_tokens()
    finally:  # a second Ctrl-C ends the attempt
        if chunks.request_id and not is_released:
            directory.mkdir(parents=True, exist_ok=True)
            (directory / Path(chunks.request_id).name).touch()


def register_commands(app: typer.Typer) -> None:
    app.command("chat")(run_chat)
