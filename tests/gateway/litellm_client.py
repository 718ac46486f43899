"""Makes calls with LiteLLM, in its own virtual environment. Prints the port that it listens on.

Each connection is one call, so the slow import is shared. A line of JSON describes the call, and
each further line is a number of chunks to read, or `null` for all. Each line gets one reply.
"""

import asyncio
import json
import os
import sys


def refuse_remote_host(event, arguments):
    if event == "socket.getaddrinfo" and arguments[0] not in ("127.0.0.1", b"127.0.0.1"):
        print(f"LiteLLM tried to resolve {arguments[0]!r}", file=sys.stderr, flush=True)
        os._exit(1)  # LiteLLM would suppress an exception


sys.addaudithook(refuse_remote_host)
os.environ["LITELLM_LOCAL_MODEL_COST_MAP"] = "True"  # otherwise the import downloads it
os.environ["NO_PROXY"] = os.environ["no_proxy"] = "*"

import litellm  # noqa: E402


async def read_chunks(stream, is_asynchronous):
    if is_asynchronous:
        async for chunk in stream:
            yield chunk
    else:
        iterator = iter(stream)
        while (chunk := await asyncio.to_thread(next, iterator, None)) is not None:
            yield chunk


async def call_function(function_name, transport, model, connection, uses_router, arguments):
    litellm.disable_aiohttp_transport = transport == "httpx"
    litellm.in_memory_llm_clients_cache.flush_cache()  # a cached client keeps its transport
    if uses_router:
        deployment = {"model_name": "pool", "litellm_params": {"model": model, **connection}}
        owner, options = litellm.Router([deployment], num_retries=0), {"model": "pool"}
    else:
        owner, options = litellm, {"model": model, **connection}
    if transport == "synchronous":
        return await asyncio.to_thread(getattr(owner, function_name), **options, **arguments)
    return await getattr(owner, f"a{function_name}")(**options, **arguments)


async def handle_connection(reader, writer):
    def send_reply(**reply):
        writer.write(json.dumps(reply).encode() + b"\n")

    try:
        call = json.loads(await reader.readline())
        result = await call_function(**call)
        send_reply(result=None if call["arguments"].get("stream") else result.model_dump())
        stream = read_chunks(result, call["transport"] != "synchronous")
        async for line in reader:
            chunk_count, chunks = json.loads(line), []
            while len(chunks) != chunk_count and (chunk := await anext(stream, None)) is not None:
                chunks.append(chunk.model_dump(mode="json", warnings=False))
            send_reply(result=chunks)
    except Exception as error:
        send_reply(error=f"{type(error).__module__}.{type(error).__name__}: {error}")
    finally:
        writer.close()


async def serve_calls():
    server = await asyncio.start_server(handle_connection, "127.0.0.1", 0)
    print(server.sockets[0].getsockname()[1], flush=True)
    sys.stdout = sys.stderr
    litellm.suppress_debug_info = True
    await asyncio.to_thread(sys.stdin.read)  # until the parent process closes the pipe
    os._exit(0)  # a thread may still read a stream


asyncio.run(serve_calls())
