"""Log probabilities in the forms of the three APIs."""

from __future__ import annotations

from layerpool.models.interface import JsonObject, Tokenizer, TokenLogprobs


def create_logprob_entry(
    tokenizer: Tokenizer, token_id: int, logprobs: TokenLogprobs
) -> JsonObject:
    """Return one token's entry for chat and Responses."""

    def describe_token(token_id: int, logprob: float) -> JsonObject:
        content = tokenizer.decode_bytes(token_id)
        return {"token": _format_token(content), "logprob": logprob, "bytes": list(content)}

    top_entries = list(map(describe_token, logprobs.top_token_ids, logprobs.top_logprobs))
    return describe_token(token_id, logprobs.logprob) | {"top_logprobs": top_entries}


def list_alternatives(entry: JsonObject) -> dict[str, float]:
    """For completions. They include the token itself. Of equal texts the likelier stays."""
    logprobs: dict[str, float] = {}
    for item in (*entry["top_logprobs"], entry):
        logprobs.setdefault(item["token"], item["logprob"])
    return logprobs


def _format_token(content: bytes) -> str:
    return content.decode(errors="backslashreplace")
