"""The etcd releases that a coordinator and the installer accept, with stub binaries."""

import os
import shutil
import subprocess
from pathlib import Path

import pytest

from layerpool.coordinator.storage.etcd.process import EtcdProcess, format_version
from layerpool.errors import LayerpoolError
from layerpool.security.authority import create_pool_authority
from layerpool.settings import Address

pytestmark = pytest.mark.multiprocess

INSTALLER_PATH = Path(__file__).parents[2] / "scripts" / "install-etcd.sh"
SUPPORTED_VERSIONS = ["3.4.17", "3.4.23", "3.5.3", "3.5.16", "3.5.21-rc.0"]
REFUSED_VERSIONS = ["3.3.25", "3.4.9", "3.4.16", "3.5.0", "3.5.2", "3.6.4", "3.10.20", "4.5.20"]


def write_script(path, body):
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_text(f"#!/bin/sh\n{body}\n")
    path.chmod(0o755)


def write_etcd_stub(path, version):
    write_script(path, f'echo "etcd Version: {version}"; echo "Go Version: go1.19"')


@pytest.fixture
def create_process(tmp_path, monkeypatch):
    def create_process(version):
        write_etcd_stub(tmp_path / "etcd-stub", version)
        monkeypatch.setenv("LAYERPOOL_ETCD", str(tmp_path / "etcd-stub"))
        authority = create_pool_authority().etcd
        return EtcdProcess(tmp_path, "c0", "127.0.0.1", Address("127.0.0.1", 1), authority)

    return create_process


@pytest.mark.parametrize("version", SUPPORTED_VERSIONS)
def test_supported_version_is_accepted(create_process, version):
    assert format_version(create_process(version).version) == version.partition("-")[0]


@pytest.mark.parametrize("version", REFUSED_VERSIONS)
def test_unsupported_version_is_refused(create_process, version):
    message = rf"needs etcd 3.4 \(from 3.4.17\) or 3.5 \(from 3.5.3\), but .* is {version};"
    with pytest.raises(LayerpoolError, match=message):
        create_process(version)


def test_binary_without_a_version_is_refused(create_process):
    with pytest.raises(LayerpoolError, match="printed no etcd version"):
        create_process("unknown")


@pytest.mark.parametrize(
    ("path_version", "tools_version", "package_version", "is_successful", "is_in_tools"),
    [
        *[(version, None, "3.4.23", True, False) for version in SUPPORTED_VERSIONS],
        ("3.4.23", "3.4.16", "3.4.23", True, False),
        ("3.4.16", "3.5.16", "3.3.25", True, True),
        *[(version, None, "3.4.23", True, True) for version in REFUSED_VERSIONS],
        ("3.4.16", None, "3.3.25", False, False),
    ],
)
def test_installer_accepts_only_supported_versions(
    tmp_path, path_version, tools_version, package_version, is_successful, is_in_tools
):
    (tmp_path / "scripts").mkdir()
    installer_path = shutil.copy(INSTALLER_PATH, tmp_path / "scripts")
    installed_path, stub_directory = tmp_path / ".tools/bin/etcd", tmp_path / "stubs"
    write_etcd_stub(stub_directory / "etcd", path_version)
    write_etcd_stub(tmp_path / "package/usr/bin/etcd", package_version)
    write_script(stub_directory / "apt-get", "exit 0")
    write_script(stub_directory / "dpkg", f'cp -R "{tmp_path}/package" "$3"')
    if tools_version:
        write_etcd_stub(installed_path, tools_version)
    environment = os.environ | {"PATH": f"{stub_directory}:{os.environ['PATH']}"}
    result = subprocess.run(installer_path, env=environment, capture_output=True, text=True)
    assert (result.returncode == 0, installed_path.exists()) == (is_successful, is_in_tools)
    assert ("need etcd 3.4 (from 3.4.17)" in result.stderr) != is_successful
