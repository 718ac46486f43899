"""Builds the kernel library of the llama backend. All other metadata is in pyproject.toml."""

from glob import glob

from setuptools import Extension, setup

SOURCE_DIRECTORY = "src/layerpool/models/llama/native"

setup(
    ext_modules=[
        # A plain C library that is loaded with ctypes, so one wheel serves every Python version.
        Extension(
            "layerpool.models.llama._native",
            sources=sorted(glob(f"{SOURCE_DIRECTORY}/*.c")),
            depends=sorted(glob(f"{SOURCE_DIRECTORY}/*.h")),
            # Contraction would fuse a * b + c on some instruction sets only, and change the bits.
            extra_compile_args=["-O3", "-ffp-contract=off", "-fvisibility=hidden", "-pthread"],
            extra_link_args=["-pthread"],
            libraries=["m"],
            py_limited_api=True,
            optional=True,  # the synthetic backend needs no compiler
        )
    ],
    options={"bdist_wheel": {"py_limited_api": "cp311"}},
)
