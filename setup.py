"""Builds the kernel library of the llama backend. All other metadata is in pyproject.toml."""

import sys
from concurrent.futures import ThreadPoolExecutor
from glob import glob

SOURCE_DIRECTORY = "src/layerpool/models/llama/native"


def list_compile_arguments(platform):
    # Contraction would fuse a * b + c on some instruction sets only, and change the bits.
    # -g0 overrides Python's -g, which makes the library ten times as large.
    arguments = ["-O3", "-g0", "-ffp-contract=off", "-fvisibility=hidden"]
    # GCC for Windows aligns the stack to 16 bytes only, but stores larger vectors on it.
    return [*arguments, "-Wa,-muse-unaligned-vector-move" if platform == "win32" else "-pthread"]


def list_link_arguments(platform):
    return ["-static"] if platform == "win32" else ["-pthread", "-lm"]


def run_setup():
    from setuptools import Extension, setup
    from setuptools.command.build_ext import build_ext

    class BuildLibrary(build_ext):
        """Builds a plain C library for ctypes, so one wheel serves every Python version."""

        def build_extension(self, extension):
            """setuptools compiles the sources of one extension one after another."""
            compile_sources = self.compiler.compile

            def compile_in_parallel(sources, **options):
                with ThreadPoolExecutor() as executor:
                    results = executor.map(lambda path: compile_sources([path], **options), sources)
                    return [path for paths in results for path in paths]

            self.compiler.compile = compile_in_parallel
            super().build_extension(extension)

        def get_export_symbols(self, extension):
            return []

        def get_libraries(self, extension):
            return []

    library = Extension(
        "layerpool.models.llama._native",
        sources=sorted(glob(f"{SOURCE_DIRECTORY}/*.c")),
        depends=sorted(glob(f"{SOURCE_DIRECTORY}/*.h")),
        extra_compile_args=list_compile_arguments(sys.platform),
        extra_link_args=list_link_arguments(sys.platform),
        py_limited_api=True,
        optional=True,  # the synthetic backend needs no compiler
    )
    options = {"bdist_wheel": {"py_limited_api": "cp311"}}
    if sys.platform == "win32":
        options["build_ext"] = {"compiler": "mingw32"}  # the sources use extensions of GCC
    setup(ext_modules=[library], cmdclass={"build_ext": BuildLibrary}, options=options)


if __name__ == "__main__":
    run_setup()
