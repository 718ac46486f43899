"""Each architecture against the logits that transformers 5.27 computed in float32."""

import numpy as np
import pytest

from layerpool.models.llama import import_checkpoint
from tests.models.llama.checkpoints import run_sequences
from tests.models.llama.record_transformers_logits import (
    LOGITS_PATH,
    POSITIONS,
    TOKEN_IDS,
    VARIANTS,
    write_variant,
)


@pytest.mark.parametrize("name", VARIANTS)
def test_logits_match_transformers(tmp_path, name):
    manifest = import_checkpoint(write_variant(name, tmp_path), tmp_path / "model")
    assert manifest.max_context_tokens >= len(TOKEN_IDS)
    is_latest = any(part in name for part in ("mixtral", "moe", "yarn"))
    assert manifest.config["format_version"] == (3 if is_latest else 1 if "mistral" in name else 2)
    [logits], _ = run_sequences(tmp_path / "model", [TOKEN_IDS])
    expected = np.load(LOGITS_PATH)[name]
    assert expected.std() > 0.5
    # The cache is float16, and YaRN multiplies the error of each score.
    tolerance = 0.003 * manifest.config.get("query_scale", 1)
    np.testing.assert_allclose(logits[POSITIONS], expected, atol=tolerance)
