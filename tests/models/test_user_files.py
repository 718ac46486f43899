"""layerpool deletes or replaces only files that it wrote."""

import shutil

import msgspec
import pytest

from layerpool.errors import LayerpoolError
from layerpool.models.directory import open_model
from layerpool.models.llama import import_checkpoint
from layerpool.models.llama.repository import open_repository
from layerpool.models.llama.tokenizer_files import read_tokenizer_files
from layerpool.models.synthetic import SyntheticConfig, create_model
from layerpool.testbed.bench import create_run_directory
from layerpool.testbed.hosts.pool import LocalPool
from layerpool.testbed.hosts.spec import PoolSpec
from layerpool.testbed.options import PoolOptions
from layerpool.testbed.up import create_up_spec
from layerpool.worker.host import Host
from layerpool.worker.weights.files import WeightFiles
from tests.models.llama.checkpoints import DEFAULT_SETTINGS, generate_tensors, write_checkpoint

CONFIG = SyntheticConfig(layer_count=2, layer_weight_bytes=4096)
OTHER_CONFIG = msgspec.structs.replace(CONFIG, seed=5)


def read_files(directory):
    return {path: path.read_bytes() for path in directory.rglob("*") if path.is_file()}


def write_user_file(path):
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_text('{"owner": "user"}')
    return {path: path.read_bytes()}


@pytest.fixture
def checkpoint_path(tmp_path):
    write_checkpoint(tmp_path / "checkpoint", DEFAULT_SETTINGS, generate_tensors(DEFAULT_SETTINGS))
    return tmp_path / "checkpoint"


def import_with_up(source, state_directory):
    return create_up_spec(None, str(source), 1, PoolOptions(), state_directory).model_path


def test_up_keeps_a_checkpoint_in_its_import_directory(tmp_path, checkpoint_path):
    source = checkpoint_path.rename(tmp_path / "model")
    expected = read_files(source)
    for _ in range(2):
        with pytest.raises(LayerpoolError, match="holds a checkpoint"):
            import_with_up(source, tmp_path)
        assert read_files(source) == expected
        (tmp_path / "model-source.txt").write_text(str(source))  # as release 0.3.0 left it


def test_up_finishes_an_interrupted_import(tmp_path, checkpoint_path):
    directory = import_with_up(checkpoint_path, tmp_path / "state")
    (directory / "manifest.json").unlink()
    shutil.rmtree(directory / "layers")
    assert open_model(import_with_up(checkpoint_path, tmp_path / "state")).has_weights


@pytest.mark.parametrize("name", ["tokenizer.json", "chat_template.jinja", "manifest.json"])
@pytest.mark.parametrize("command", ["create", "import", "up"])
def test_new_model_replaces_no_user_file(tmp_path, checkpoint_path, command, name):
    directory = tmp_path / "model"
    expected = write_user_file(directory / name)
    write_model = {
        "create": lambda: create_model(directory, CONFIG),
        "import": lambda: import_checkpoint(str(checkpoint_path), directory),
        "up": lambda: import_with_up(checkpoint_path, tmp_path),
    }[command]
    for _ in range(2):
        with pytest.raises(LayerpoolError, match=r"already holds|invalid model manifest"):
            write_model()
    assert read_files(directory) == expected


@pytest.mark.parametrize("is_truncated", [False, True])
def test_import_finishes_one_that_an_earlier_release_began(tmp_path, checkpoint_path, is_truncated):
    """Release 0.3.0 left only the tokenizer files after Ctrl-C, or a kill during the download."""
    files = read_tokenizer_files(open_repository(str(checkpoint_path)), applies_config=False)
    if is_truncated:
        files = {"tokenizer.json": files["tokenizer.json"][:100]}
    (directory := tmp_path / "model").mkdir()
    for name, content in files.items():
        (directory / name).write_bytes(content)
    with pytest.raises(LayerpoolError, match="already holds tokenizer"):
        import_checkpoint(str(checkpoint_path), directory, tokenizer_source=str(directory))
    import_checkpoint(str(checkpoint_path), directory)
    import_checkpoint(str(checkpoint_path), tmp_path / "expected")
    expected_files = read_files(tmp_path / "expected")
    assert sorted(read_files(directory).values()) == sorted(expected_files.values())


def test_import_writes_through_no_link_to_the_checkpoint(tmp_path, checkpoint_path):
    (tmp_path / "model").mkdir()
    (tmp_path / "model/tokenizer.json").symlink_to(checkpoint_path / "tokenizer.json")
    with pytest.raises(LayerpoolError, match="already holds tokenizer"):
        import_checkpoint(str(checkpoint_path), tmp_path / "model")


def test_import_keeps_a_partial_download(tmp_path, checkpoint_path):
    expected = write_user_file(tmp_path / "model/layers/download.partial")
    import_checkpoint(str(checkpoint_path), tmp_path / "model")
    assert expected.items() <= read_files(tmp_path).items()


def test_create_replaces_a_synthetic_model_and_keeps_its_layers(tmp_path):
    create_model(tmp_path, CONFIG, write_weights=False)
    create_model(tmp_path, CONFIG)
    layer_files = read_files(tmp_path / "layers")
    assert create_model(tmp_path, OTHER_CONFIG).digest == open_model(tmp_path).manifest.digest
    assert layer_files.items() < read_files(tmp_path).items()


def test_create_replaces_no_import_and_no_edited_model(tmp_path, checkpoint_path):
    import_checkpoint(str(checkpoint_path), tmp_path / "imported")
    create_model(tmp_path / "edited", CONFIG)
    write_user_file(tmp_path / "edited/chat_template.jinja")
    expected = read_files(tmp_path)
    for name in ("imported", "edited"):
        with pytest.raises(LayerpoolError, match="already holds a model"):
            create_model(tmp_path / name, CONFIG)
    assert read_files(tmp_path) == expected


def test_worker_deletes_no_layer_of_a_model_directory(tmp_path):
    manifests = [create_model(tmp_path / "a", CONFIG), create_model(tmp_path / "b", OTHER_CONFIG)]
    write_user_file(tmp_path / "worker/layers/notes.writing")
    expected = read_files(tmp_path)
    for manifest in manifests:
        for name in ("a", "worker"):
            WeightFiles(Host(), tmp_path / name / "layers", manifest).delete_layer(0)
    assert read_files(tmp_path) == expected


@pytest.mark.parametrize("name", ["cluster.json", "coordinator-model/notes.txt"])
def test_launcher_replaces_no_user_file(tmp_path, name):
    create_model(tmp_path / "model", CONFIG)
    expected = write_user_file(tmp_path / "state" / name)
    for _ in range(2):
        pool = LocalPool(PoolSpec(tmp_path / "model", ()), tmp_path / "state")
        with pytest.raises(LayerpoolError, match="would be replaced"), pool:
            pass
    assert read_files(tmp_path / "state") == expected


@pytest.mark.parametrize("name", ["scenario.toml", "report.json"])
def test_run_replaces_no_user_file(tmp_path, name):
    (tmp_path / "other.toml").write_text("")
    expected = write_user_file(tmp_path / "run" / name)
    with pytest.raises(LayerpoolError, match="choose another --output-directory"):
        create_run_directory(tmp_path / "run", tmp_path / "other.toml")
    assert read_files(tmp_path / "run") == expected


def test_run_that_did_not_start_is_repeated_with_an_edited_scenario(tmp_path):
    for text in ("seed = 1", "seed = 2"):
        (tmp_path / "edited.toml").write_text(text)
        assert create_run_directory(tmp_path / "run", tmp_path / "edited.toml") == text
