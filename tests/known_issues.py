"""Marks for the tests of the README's known issues."""

import pytest


def expect_failure(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


def parametrize_trigger(name, control, trigger, reason):
    """The test must pass with the value `control`, and fail with the value `trigger`."""
    failing_case = pytest.param(trigger, marks=expect_failure(reason), id="trigger")
    return pytest.mark.parametrize(name, [pytest.param(control, id="control"), failing_case])
