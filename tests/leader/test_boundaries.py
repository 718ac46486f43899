"""Each part of a pipeline's state has one writer."""

import ast
import dataclasses
import inspect
import sys
from pathlib import Path

import pytest

import layerpool
from layerpool.planner.interface import CacheDemand
from layerpool.scheduler.capacity import Capacity
from tests.simulation.__main__ import create_pool, run_pool

SOURCE_DIRECTORY = Path(layerpool.__file__).parent
SCHEDULER_NAMES = {"scheduler", "_scheduler", "sequence"}


def iterate_attributes(package):
    """Yield each attribute or subscript expression of `package`, with its file and line."""
    for path in sorted((SOURCE_DIRECTORY / package).rglob("*.py")):
        for node in ast.walk(ast.parse(path.read_text(encoding="utf-8"))):
            if isinstance(node, ast.Attribute | ast.Subscript):
                yield f"{path.name}:{node.lineno}", node


def list_owner_names(node):
    """Return `["a", "b"]` for `a.b.c`, and for `a.b[c]`."""
    names = []
    while isinstance(node, ast.Attribute | ast.Subscript):
        node = node.value
        if isinstance(node, ast.Attribute | ast.Name):
            names.insert(0, node.attr if isinstance(node, ast.Attribute) else node.id)
    return names


@pytest.mark.parametrize("package", ["leader", "coordinator"])
def test_no_statement_assigns_a_field_of_the_scheduler(package):
    locations = [
        location
        for location, node in iterate_attributes(package)
        if not isinstance(node.ctx, ast.Load) and SCHEDULER_NAMES & set(list_owner_names(node))
    ]
    assert locations == []


def test_only_the_scheduler_assigns_its_fields_under_faults(monkeypatch):
    """Unlike the search of the source, this also finds an assignment through an alias."""
    writer_names = set()

    def record_assignment(instance, name, value):
        writer_names.add(sys._getframe(1).f_globals["__name__"])
        object.__setattr__(instance, name, value)

    for module_name, module in list(sys.modules.items()):
        if module_name.startswith("layerpool.scheduler."):
            for _, cls in inspect.getmembers(module, inspect.isclass):
                if cls.__module__ == module_name and cls.__setattr__ is object.__setattr__:
                    monkeypatch.setattr(cls, "__setattr__", record_assignment)
    run_pool(create_pool(0))
    assert {".".join(name.split(".")[:2]) for name in writer_names} == {"layerpool.scheduler"}


@pytest.mark.parametrize("value", [Capacity(), CacheDemand()])
def test_values_that_cross_the_boundary_of_the_scheduler_are_immutable(value):
    for field in dataclasses.fields(value):
        with pytest.raises(dataclasses.FrozenInstanceError):
            setattr(value, field.name, 0)
    assert hash(value) == hash(dataclasses.replace(value))  # a mutable field has no hash


@pytest.mark.parametrize("field_name", ["holdings", "catch_up_deadline_s"])
def test_only_the_reconciler_assigns_holdings(field_name):
    file_names = {
        location.partition(":")[0]
        for package in ("leader", "coordinator")
        for location, node in iterate_attributes(package)
        if not isinstance(node.ctx, ast.Load) and getattr(node, "attr", None) == field_name
    }
    assert file_names == {"reconciler.py"}


def test_only_the_capacity_tracker_sets_the_capacity():
    file_names = {
        location.partition(":")[0]
        for package in ("leader", "coordinator")
        for location, node in iterate_attributes(package)
        if getattr(node, "attr", None) == "set_capacity"
    }
    assert file_names == {"capacity.py"}


def test_coordinator_uses_no_part_of_the_controller():
    locations = [
        location
        for location, node in iterate_attributes("coordinator")
        if "controller" in list_owner_names(node)[:-1]
    ]
    assert locations == []
