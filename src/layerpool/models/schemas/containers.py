"""Rules for the punctuation of objects and arrays, and for members in any order.

A parametric rule carries 64 bits of state. Here they hold a bit for each member that may occur
once, and counters.
"""

from __future__ import annotations

from dataclasses import dataclass, field

from layerpool.models.schemas.characters import NOTHING
from layerpool.models.schemas.terminals import Definitions, format_repeat

MAX_UNDECLARED_KEY_COUNT = 4
"""While a required key is absent. A model that never writes it could otherwise never end."""

# A start includes the whitespace. The parenthesis before KEYWORDS belongs to the call's head.
_STARTS = {"OBJECT": "JSON_OBJECT_START", "ARRAY": "JSON_ARRAY_START", "KEYWORDS": "JSON_INDENT?"}
_EMPTY_ENDS = {"OBJECT": '"}"', "ARRAY": '"]"', "KEYWORDS": '")"'}
_STATE_BIT_COUNT = 64
_MAX_COUNT = 2**16 - 1  # a higher bound on the members is left to the validator

# Unlimited whitespace would let a model emit nothing else until `max_tokens`.
_INDENTATION = r"([ \t]{0,20}|[ \t]{0,4}\r?\n([ \t]{0,16}\r?\n){0,2}[ \t]{0,96})"
# A comma and an end allow the same whitespace before them, so that whitespace forces neither.
PUNCTUATION = [
    r"JSON_PADDING: /[ \t\r\n]{1,8}/",
    f"JSON_COMMA: /{_INDENTATION},{_INDENTATION}/",
    rf"JSON_COLON: /[ \t\r\n]{{0,20}}:{_INDENTATION}/",
    rf"JSON_OBJECT_START: /\{{{_INDENTATION}/",
    rf"JSON_OBJECT_END: /{_INDENTATION}\}}/",
    rf"JSON_ARRAY_START: /\[{_INDENTATION}/",
    rf"JSON_ARRAY_END: /{_INDENTATION}\]/",
    r"JSON_INDENT: /[ \t]{1,20}|\r?\n[ \t]{0,96}/",
    r"JSON_EQUALS: /[ ]{0,2}=[ ]{0,2}/",
    rf"JSON_KEYWORDS_END: /{_INDENTATION}\)/",
]


@dataclass
class Members:
    """Lark expressions for an object's key-value pairs, or for an array's items."""

    required: list[str] = field(default_factory=list)  # exactly once each
    optional: list[str] = field(default_factory=list)  # at most once each
    repeatable: list[str] = field(default_factory=list)
    min_count: int = 0
    max_count: int | None = None


def add_sequence(definitions: Definitions, kind: str, prefix: list[str], members: Members) -> str:
    """Match `prefix` in order and then `members.repeatable`. `kind` is a key of `_STARTS`."""
    min_count, max_count = members.min_count, members.max_count
    item = f"({' | '.join(members.repeatable)})"
    prefix = (prefix or [item] * bool(members.repeatable))[:max_count]
    body = ""
    if members.repeatable and (max_count is None or max_count > len(prefix)):
        remaining_count = None if max_count is None else max_count - len(prefix)
        body = (
            f"(JSON_COMMA {item}){format_repeat(max(min_count - len(prefix), 0), remaining_count)}"
        )
    for index in reversed(range(len(prefix))):
        body = f"{'JSON_COMMA ' * (index > 0)}{prefix[index]} {body}"
        if index >= max(min_count, 1):  # llguidance limits the nesting of parentheses
            body = definitions.add_rule(body) + "?"
    forms = [f"{body} JSON_{kind}_END"] * bool(body) + [_EMPTY_ENDS[kind]] * (min_count == 0)
    return f"{_STARTS[kind]} ({' | '.join(forms) or NOTHING})"


def add_unordered_members(definitions: Definitions, kind: str, members: Members) -> str:
    """Match `members` in any order, as far as the state has a bit for each.

    The other required members keep their order. The validator finds another one that repeats.
    """
    if not members.required and not members.optional:
        return add_sequence(definitions, kind, [], members)
    free_bit_count = _STATE_BIT_COUNT

    def allocate_counter(max_value: int) -> str:
        nonlocal free_bit_count
        width = max(max_value.bit_length(), 1)
        free_bit_count -= width
        return f"[{free_bit_count}:{free_bit_count + width}]"

    # `extra_counter` counts the members that are not required, and saturates.
    min_extra_count = min(max(members.min_count - len(members.required), 0), _MAX_COUNT)
    max_extra_count = None
    if members.max_count is not None and members.max_count <= _MAX_COUNT:
        max_extra_count = members.max_count - len(members.required)
    extra_counter = allocate_counter(max(min_extra_count, max_extra_count or 0))
    undeclared_counter = allocate_counter(MAX_UNDECLARED_KEY_COUNT)
    ordered_counter = ""
    if len(members.required) > free_bit_count:
        ordered_counter = allocate_counter(len(members.required))
    required, ordered = members.required[:free_bit_count], members.required[free_bit_count:]
    optional = members.optional[: free_bit_count - len(required)]

    name = definitions.create_rule_name()
    extra_name = f"{name}_extra" if min_extra_count or max_extra_count is not None else name
    has_required = f"is_ones([0:{len(required)}])" if required else "true"
    is_below_max_count = (
        "true" if max_extra_count is None else f"lt({extra_counter}, {max_extra_count})"
    )
    may_be_undeclared = f"lt({undeclared_counter}, {MAX_UNDECLARED_KEY_COUNT})"
    if ordered:
        has_required = f"and({has_required}, eq({ordered_counter}, {len(ordered)}))"
        may_be_undeclared = has_required  # or a key out of order would become an undeclared one
    transitions = [
        (f"{member} {name}::set_bit({bit})", f"bit_clear({bit})")
        for bit, member in enumerate(required)
    ]
    transitions += [
        (f"{member} {name}::incr({ordered_counter})", f"eq({ordered_counter}, {index})")
        for index, member in enumerate(ordered)
    ]
    transitions += [
        (f"{member} {extra_name}::set_bit({bit})", f"and(bit_clear({bit}), {is_below_max_count})")
        for bit, member in enumerate(optional, len(required))
    ]
    transitions += [
        (f"{member} {extra_name}::_", is_below_max_count)
        for member in members.optional[len(optional) :]
    ]
    transitions += [
        (
            f"{member} {extra_name}::incr({undeclared_counter})",
            f"and({is_below_max_count}, or({has_required}, {may_be_undeclared}))",
        )
        for member in members.repeatable
    ]
    may_end = f"and({has_required}, ge({extra_counter}, {min_extra_count}))"
    for rule_name, separator, end in (
        (f"{name}_first", "", _EMPTY_ENDS[kind]),
        (name, "JSON_COMMA ", f"JSON_{kind}_END"),
    ):
        forms = [f"{separator}{body} %if {condition}" for body, condition in transitions]
        definitions.lines.append(f"{rule_name}::_ : {end} %if {may_end} | {' | '.join(forms)}")
    if extra_name != name:
        # llguidance's optimizer mishandles the increment, unless it is in one of several
        # alternatives and follows another symbol.
        forms = [f"{NOTHING}? {name}::incr({extra_counter})", f"{NOTHING} {name}::_"]
        definitions.lines.append(f"{extra_name}::_ : {' | '.join(forms)}")
    return f"{_STARTS[kind]} {name}_first::0"
