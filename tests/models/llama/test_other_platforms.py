"""The kernel library from other compilers and for other systems gives the installed one's bits.

Debian's packages: clang; gcc-aarch64-linux-gnu, libc6-dev-arm64-cross and qemu-user;
gcc-mingw-w64-x86-64-win32, wine and wine64.
"""

import os
import runpy
import shutil
import subprocess
import sys
from pathlib import Path

import pytest

from layerpool.models.llama.kernels import list_instruction_sets, load_library

ROOT = Path(__file__).parents[3]
SETUP = runpy.run_path(str(ROOT / "setup.py"))
SOURCES = sorted((ROOT / SETUP["SOURCE_DIRECTORY"]).glob("*.c"))
DRIVER_SOURCE = Path(__file__).with_name("print_kernel_hashes.c")
ARM_COMPILER, WINDOWS_COMPILER = "aarch64-linux-gnu-gcc", "x86_64-w64-mingw32-gcc"

pytestmark = [
    pytest.mark.multiprocess,
    pytest.mark.skipif(sys.platform != "linux", reason="needs Linux"),
]


def require_programs(*names):
    missing_names = [name for name in names if not shutil.which(name)]
    return pytest.mark.skipif(bool(missing_names), reason=f"needs {', '.join(missing_names)}")


def run_command(*arguments, **options):
    return subprocess.run(
        arguments, stdout=subprocess.PIPE, text=True, check=True, **options
    ).stdout


def compile_library(command, platform, output_path, *inputs):
    arguments = SETUP["list_compile_arguments"](platform) + SETUP["list_link_arguments"](platform)
    run_command(*command, *SOURCES, *inputs, "-o", output_path, *arguments)
    return output_path


@pytest.fixture(scope="module")
def expected_hashes(tmp_path_factory):
    path = tmp_path_factory.mktemp("host") / "driver"
    run_command("cc", DRIVER_SOURCE, load_library()._name, "-o", path)
    hashes = run_command(path, list_instruction_sets()[0])
    assert hashes.count("status 0") == len(hashes.splitlines()) == 29
    return hashes


@require_programs("cc", "clang")
def test_clang_gives_the_same_bits(tmp_path, expected_hashes):
    path = compile_library(["clang"], "linux", tmp_path / "driver", DRIVER_SOURCE)
    for name in list_instruction_sets():
        assert run_command(path, name) == expected_hashes, name


@require_programs("cc", ARM_COMPILER, "qemu-aarch64")
@pytest.mark.parametrize(
    "command",
    [
        pytest.param([ARM_COMPILER], id="gcc"),
        pytest.param(
            ["clang", "--target=aarch64-linux-gnu"], id="clang", marks=require_programs("clang")
        ),
    ],
)
def test_arm_gives_the_same_bits(tmp_path, expected_hashes, command):
    path = compile_library([*command, "-static"], "linux", tmp_path / "driver", DRIVER_SOURCE)
    assert run_command("qemu-aarch64", "-cpu", "neoverse-n1", path, "neon") == expected_hashes
    # This processor has no dot product instructions.
    assert run_command("qemu-aarch64", "-cpu", "cortex-a72", path, "portable") == expected_hashes
    assert subprocess.run(["qemu-aarch64", "-cpu", "cortex-a72", path, "neon"]).returncode == 1


@require_programs("cc", WINDOWS_COMPILER, "wine", "wineserver")
def test_windows_library_gives_the_same_bits(tmp_path, expected_hashes):
    library_path = compile_library([WINDOWS_COMPILER, "-shared"], "win32", tmp_path / "native.dll")
    run_command(WINDOWS_COMPILER, DRIVER_SOURCE, library_path, "-o", tmp_path / "driver.exe")
    environment = os.environ | {"WINEPREFIX": str(tmp_path / "wine"), "WINEDEBUG": "-all"}
    environment["WINEDLLOVERRIDES"] = "mscoree,mshtml="  # no download of Mono or Gecko
    try:
        for name in list_instruction_sets():
            hashes = run_command("wine", tmp_path / "driver.exe", name, env=environment)
            assert hashes == expected_hashes, name
    finally:
        subprocess.run(["wineserver", "--kill"], env=environment)  # of this prefix only
        shutil.rmtree(tmp_path / "wine", ignore_errors=True)
