"""The etcd releases that a coordinator and the installer accept, with stub binaries."""

import os
import shutil
import subprocess
from pathlib import Path

import pytest

from layerpool.coordinator.etcd.process import MIN_VERSION, EtcdProcess
from layerpool.errors import LayerpoolError
from layerpool.security.authority import create_pool_authority
from layerpool.settings import Address
from tests.coordinator.cluster import wait_until

INSTALLER_PATH = Path(__file__).parents[2] / "scripts" / "install-etcd.sh"
OLD_FLAG = "ETCD_EXPERIMENTAL_PEER_SKIP_CLIENT_SAN_VERIFICATION=true"
NEW_FLAG = "ETCD_PEER_SKIP_CLIENT_SAN_VERIFICATION=true"


def write_script(path, body):
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_text(f"#!/bin/sh\n{body}\n")
    path.chmod(0o755)


def write_etcd_stub(path, version):
    """Without arguments, the stub writes its environment to the file `path`.environment."""
    write_script(
        path,
        f'if [ "$1" = --version ]; then echo "etcd Version: {version}"; echo "Go Version: go1.19"\n'
        'else env > "$0.environment"; fi',
    )


@pytest.fixture
def create_process(tmp_path, monkeypatch):
    def create_process(version):
        write_etcd_stub(tmp_path / "etcd-stub", version)
        monkeypatch.setenv("LAYERPOOL_ETCD", str(tmp_path / "etcd-stub"))
        authority = create_pool_authority().etcd
        return EtcdProcess(tmp_path, "c0", "127.0.0.1", Address("127.0.0.1", 1), authority)

    return create_process


@pytest.mark.parametrize(
    ("version", "expected_flag"),
    [("3.4.17", OLD_FLAG), ("3.5.16", OLD_FLAG), ("3.6.0-rc.1", NEW_FLAG), ("3.10.0", NEW_FLAG)],
)
async def test_version_selects_one_flag_name(tmp_path, create_process, version, expected_flag):
    process = create_process(version)
    await process.start_process({})
    await wait_until(lambda: process.pid is None)
    await process.stop_process()
    variables = (tmp_path / "etcd-stub.environment").read_text().splitlines()
    assert [variable for variable in variables if "SAN_VERIFICATION" in variable] == [expected_flag]


@pytest.mark.parametrize(
    ("version", "message"),
    [
        ("3.4.16", r"needs etcd 3\.4\.17 or later, but .* is 3\.4\.16"),
        ("3.4.9", r"is 3\.4\.9"),
        ("unknown", "printed no etcd version"),
    ],
)
def test_unsupported_version_is_refused(create_process, version, message):
    with pytest.raises(LayerpoolError, match=message):
        create_process(version)


@pytest.mark.parametrize(
    ("path_version", "tools_version", "package_version", "is_successful", "is_in_tools"),
    [
        (".".join(map(str, MIN_VERSION)), None, "3.4.23", True, False),
        ("3.4.23", "3.4.16", "3.4.23", True, False),
        ("3.4.16", "3.5.16", "3.3.25", True, True),
        ("3.4.9", None, "3.4.23", True, True),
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
    assert ("need etcd 3.4.17 or later" in result.stderr) != is_successful
