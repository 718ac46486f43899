"""The preloader follows the assignments, and a full disk does not end a run."""

import errno
import threading
from types import SimpleNamespace

import pytest

from layerpool.models.directory import open_model
from layerpool.models.files import get_layer_path
from layerpool.testbed.hosts import preload
from layerpool.testbed.hosts.model_cache import create_synthetic_model
from layerpool.testbed.scenario import ModelTable

HOST = "desk"


@pytest.fixture
def pool(tmp_path):
    create_synthetic_model(tmp_path / "model", ModelTable(4, 1 << 20, 256, 256, 64, 0.0, 0.0, 0.0))
    return SimpleNamespace(
        spec=SimpleNamespace(workers=[SimpleNamespace(name=HOST, is_online=True)], disk_bytes=0),
        local_hosts=[HOST],
        model=open_model(tmp_path / "model"),
        state_directory=tmp_path,
        get_data_directory=tmp_path.joinpath,
    )


@pytest.fixture
def preloader(pool, monkeypatch):
    monkeypatch.setattr(preload, "THREAD_COUNT", 1)
    return preload.LocalPreloader(pool, use_cache=False)


def assign_layers(preloader, layers):
    node = SimpleNamespace(name=HOST, pipeline_id=0, assigned_layers=layers, owned_layers=[])
    pipeline = SimpleNamespace(pipeline_id=0, stages=[node])
    preloader.observe_status(SimpleNamespace(pipelines=[pipeline], nodes=[node]))


def wait_for_files(preloader, pool):
    """Return the layers on the disk."""
    preloader._executor.submit(int).result()
    paths = (
        get_layer_path(pool.state_directory / HOST / "layers", x)
        for x in pool.model.manifest.layers
    )
    return [index for index, path in enumerate(paths) if path.exists()]


def test_layer_is_written_only_while_it_is_assigned(pool, preloader):
    may_start = threading.Event()
    preloader._executor.submit(may_start.wait)
    assign_layers(preloader, [0, 1])
    assign_layers(preloader, [1, 2])
    may_start.set()
    assert wait_for_files(preloader, pool) == [1, 2]
    assign_layers(preloader, [0])
    assert wait_for_files(preloader, pool) == [0, 1, 2]


def test_unassigned_layers_are_deleted_when_the_disk_is_low(pool, preloader, monkeypatch):
    assign_layers(preloader, [0, 1])
    assert wait_for_files(preloader, pool) == [0, 1]
    monkeypatch.setattr("shutil.disk_usage", lambda path: SimpleNamespace(free=10**8))
    assign_layers(preloader, [1, 2])
    assert wait_for_files(preloader, pool) == [1, 2]


def test_full_disk_is_a_warning(pool, preloader, monkeypatch, caplog):
    def fail_write(*arguments):
        raise OSError(errno.ENOSPC, "No space left on device")

    monkeypatch.setattr("layerpool.models.directory.write_layer_blob", fail_write)
    assign_layers(preloader, [3])
    assert wait_for_files(preloader, pool) == []
    preloader.close()
    assert "cannot preload layer 3 on desk" in caplog.text
