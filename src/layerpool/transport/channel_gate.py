"""Suspends a channel while the revocation of a peer's certificate could be unknown."""

from __future__ import annotations

from collections.abc import Callable

from layerpool.transport.connection import Connection
from layerpool.transport.endpoint import Handler


class ChannelGate:
    def __init__(self, is_current: Callable[[], bool]) -> None:
        """`is_current` tells whether the endpoint's list of revoked certificates is current."""
        self._is_current = is_current
        self._connections: dict[Connection, None] = {}

    def guard_handler(self, handler: Handler) -> Handler:
        """Return a handler that closes its connection at once unless the list is current."""

        async def serve_connection(connection: Connection) -> None:
            if self._is_current():
                self._connections[connection] = None
                try:
                    await handler(connection)
                finally:
                    del self._connections[connection]

        return serve_connection

    def close_expired_connections(self) -> None:
        if not self._is_current():
            for connection in self._connections:
                connection.close()
