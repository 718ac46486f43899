"""What the routes of files and of batches share: list pages, and `expires_after`."""

from __future__ import annotations

from typing import Annotated, Literal

import msgspec

from layerpool.gateway.http import ParameterError
from layerpool.models.interface import JsonObject


class ExpiresAfter(msgspec.Struct, forbid_unknown_fields=True):
    seconds: Annotated[int, msgspec.Meta(ge=3600, le=30 * 86400)]
    anchor: Literal["created_at"] = "created_at"


def create_page(
    objects: list[JsonObject], after: str | None, limit: int, is_descending: bool = True
) -> JsonObject:
    objects = sorted(objects, key=lambda item: item["id"], reverse=is_descending)
    if after is not None:
        if not after.startswith(("file-", "batch_")):
            raise ParameterError("after", f"{after[:100]!r} is not the id of a file or a batch")
        objects = [
            item
            for item in objects
            if (item["id"] < after if is_descending else item["id"] > after)
        ]
    page = objects[:limit]
    return {
        "object": "list",
        "data": page,
        "first_id": page[0]["id"] if page else None,
        "last_id": page[-1]["id"] if page else None,
        "has_more": len(objects) > limit,
    }
