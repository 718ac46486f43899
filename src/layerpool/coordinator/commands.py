"""Administrative requests to the coordinator on this machine."""

from __future__ import annotations

from pathlib import Path
from typing import TypeVar

from layerpool.configuration import check_utf8_text
from layerpool.coordinator.state import read_coordinator_state
from layerpool.security.credentials import CREDENTIALS_FILE_NAME, create_tls_context
from layerpool.security.rpc import CoordinatorUnavailableError, Request, call_coordinator

T = TypeVar("T")


class GetDirectoryId(Request):
    """Returns `get_directory_id` of the coordinator's data directory."""


def get_directory_id(data_directory: Path) -> str:
    """A copy of a directory, or a later one at the same path, has another id."""
    status = data_directory.stat()
    return f"{status.st_dev}:{status.st_ino}"


async def call_local_coordinator(
    data_directory: Path, request: Request, result_type: type[T], timeout_s: float = 20.0
) -> T:
    """Authenticate with the certificate in `data_directory`, which only its owner can read."""
    check_utf8_text(request)
    state = read_coordinator_state(data_directory)
    if state.local_address is None:
        raise CoordinatorUnavailableError(f"the coordinator in {data_directory} has never started")
    context = create_tls_context(state.authority.nodes.certificate_pem)
    context.load_cert_chain(data_directory / CREDENTIALS_FILE_NAME)
    try:
        # A directory that was moved away or copied has a valid certificate and the same port.
        directory_id = await call_coordinator(state.local_address, context, GetDirectoryId(), str)
        if directory_id != get_directory_id(data_directory):
            raise CoordinatorUnavailableError(
                f"the coordinator at {state.local_address} has another data directory"
            )
        return await call_coordinator(state.local_address, context, request, result_type, timeout_s)
    except CoordinatorUnavailableError as error:
        raise CoordinatorUnavailableError(
            f"the coordinator in {data_directory} is stopped or has no quorum: {error}"
        ) from error
