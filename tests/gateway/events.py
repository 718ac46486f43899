"""Reading server-sent events in tests."""

import json


async def read_event(response):
    """Return the next event's data, or None at the end of the body."""
    async for line in response.content:
        assert not line.startswith(b"id:")
        if line.startswith(b"data: "):
            return "[DONE]" if line.startswith(b"data: [DONE]") else json.loads(line[6:])
    return None


async def read_events(pending_response):
    async with pending_response as response:
        assert response.status == 200, await response.text()
        events = []
        while (event := await read_event(response)) is not None:
            events.append(event)
        return events


async def read_json(pending_response, expected_status=200):
    async with pending_response as response:
        assert response.status == expected_status, await response.text()
        return await response.json()


def join_text(events):
    return "".join(event["choices"][0]["text"] for event in events if "choices" in event)
