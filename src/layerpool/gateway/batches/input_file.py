"""Reads the lines of a batch's input that have no result. Only an outage of the store raises."""

from __future__ import annotations

import asyncio
import logging
import math
from collections.abc import AsyncIterator

from layerpool.gateway.batches.layout import BatchRecord
from layerpool.gateway.batches.lines import Line, LineSplitter, label_line, parse_envelope
from layerpool.gateway.batches.parts import read_content
from layerpool.store.interface import DamagedValueError, Store, StoreUnavailableError

GROUP_LINE_COUNT, GROUP_CHARACTER_COUNT = 32, 2**16  # of the lines that are prepared together

logger = logging.getLogger(__name__)


def is_outage(error: Exception) -> bool:
    """Return whether a retry can end `error`. Any other error fails the line that has raised it."""
    return isinstance(error, StoreUnavailableError) and not isinstance(error, DamagedValueError)


async def read_line_groups(store: Store, batch: BatchRecord) -> AsyncIterator[list[Line]]:
    """Yield the lines that have no result in `batch`, each with its `custom_id`."""
    group, character_count = list[Line](), 0
    async for line in _read_lines(store, batch):
        group.append(line)
        character_count += len(line.text)
        if len(group) == GROUP_LINE_COUNT or character_count >= GROUP_CHARACTER_COUNT:
            yield group
            group, character_count = [], 0
    if group:
        yield group


async def _read_lines(store: Store, batch: BatchRecord) -> AsyncIterator[Line]:
    """From a damaged part on, the lines have only their index."""
    splitter, open_indexes = LineSplitter(math.inf), set(batch.open_indexes)

    def lacks_result(line_index: int) -> bool:
        return line_index >= batch.end_index or line_index in open_indexes

    def split_data(data: bytes) -> list[Line]:
        """On a thread, its stack is shallower than the upload's, so it accepts the same nesting."""
        return [
            label_line(line, parse_envelope(line))
            for line in splitter.split_data(data)
            if lacks_result(line.line_index)
        ]

    chunks, data, end_index = read_content(store, batch.input), None, 0
    while data != b"":
        try:
            data = await anext(chunks, b"")
            lines = await asyncio.to_thread(split_data, data)
        except Exception as error:
            if is_outage(error):
                raise
            message = "cannot read the input of %s after %d lines: %s"
            logger.error(message, batch.batch_id, end_index, error)
            break
        end_index = splitter.line_count
        for line in lines:
            yield line
    for line_index in filter(lacks_result, range(end_index, batch.input.line_count)):
        yield Line(line_index, 0, "")
