"""Terminals for JSON numbers. Bounds are compared digit by digit, so none is rounded."""

from __future__ import annotations

import math
import re
from bisect import bisect_left
from collections import defaultdict
from collections.abc import Sequence
from decimal import Decimal
from fractions import Fraction
from functools import lru_cache, partial
from typing import NamedTuple

MAX_EXPONENT = 308  # of a finite double
MAX_DIVISOR_DIGIT_COUNT = 4
MAX_BOUNDED_REMAINDER_COUNT = 1024
"""With a bound, the lexer searches each remainder at each digit for a number within that bound."""
MAX_EXACT_DIGIT_COUNT = 15
"""Clients parse `5.0` and `5e0` as doubles, so a longer integer must be written in digits alone."""

ANY_NUMBER = r"/-?(0|[1-9][0-9]*)(\.[0-9]+)?([eE][+-]?[0-9]{1,3})?/"

_DECIMAL = r"/(0|[1-9][0-9]*)(\.[0-9]+)?/"
_MANTISSA = r"/[1-9](\.[0-9]{1,17})?/"
# With a fraction in the mantissa, a model that prefers 4.5 would have to continue as in 4.5e14.
_INTEGER = (
    rf"/[0-9]+|[0-9]{{1,{MAX_EXACT_DIGIT_COUNT}}}\.0{{1,16}}"
    r"|[0-9](\.0{1,16})?[eE]\+?0?([0-9]|1[0-4])/"
)
_ZERO = r"/-?0(\.0{1,16})?([eE][+-]?0{1,3})?/"

Number = int | float | Decimal


class Bound(NamedTuple):
    value: Decimal
    is_exclusive: bool


def create_bound(value: Number | None, is_exclusive: bool = False) -> Bound | None:
    return None if value is None else Bound(Decimal(str(value)), is_exclusive)


def format_number_range(
    minimum: Bound | None,
    maximum: Bound | None,
    is_integer: bool,
    divisors: Sequence[Number],
    version: int,
) -> str:
    """With a bound, an exponent requires a mantissa from 1 to below 10."""
    if minimum is None and maximum is None and not is_integer and not divisors:
        return ANY_NUMBER
    restrictions = [_INTEGER] * is_integer
    is_bounded = any(bound and bound.value for bound in (minimum, maximum))
    format_multiples = _format_multiples if version == 1 else partial(_factor_multiples, is_bounded)
    restrictions += filter(None, map(format_multiples, divisors))
    # A client rounds `1e23`, which must not take it past a bound.
    has_short_bounds = all(
        bound.value.adjusted() < MAX_EXACT_DIGIT_COUNT for bound in (minimum, maximum) if bound
    )
    if version > 1 and restrictions:
        max_exponent = MAX_EXPONENT if has_short_bounds else MAX_EXACT_DIGIT_COUNT - 1
        powers = _format_powers((*divisors, *[1] * is_integer), max_exponent)
        restrictions = [f"({' | '.join([' & '.join(restrictions), *powers])})"]
    forms = []
    for sign, low, high in (
        ("", minimum, maximum),
        ('"-" ', _negate_bound(maximum), _negate_bound(minimum)),
    ):
        if high is None or high.value > 0:
            forms.append(f"{sign}({' & '.join([_format_magnitudes(low, high), *restrictions])})")
    if _admits_zero(minimum) and _admits_zero(_negate_bound(maximum)):
        forms.append(_ZERO)
    return " | ".join(forms)


def format_number_literal(number: Number) -> str:
    value = Decimal(str(number))
    if not value:
        return _ZERO
    sign, decimal = "-" * (value < 0), _format_decimal(value.copy_abs())
    if "." not in decimal and float(value) != value:
        return f"/{sign}{decimal}/"
    mantissa, exponent = _split_exponent(value)
    exponent_sign = "-" if exponent < 0 else r"\+?" if exponent else "[+-]?"
    scientific = f"{_pad_zeros(mantissa)}[eE]{exponent_sign}0{{0,2}}{abs(exponent)}"
    return f"/{sign}({_pad_zeros(decimal)}|{scientific})/"


def _negate_bound(bound: Bound | None) -> Bound | None:
    return bound and Bound(bound.value.copy_negate(), bound.is_exclusive)


def _admits_zero(minimum: Bound | None) -> bool:
    return minimum is None or minimum.value < 0 or (minimum.value == 0 and not minimum.is_exclusive)


def _format_decimal(value: Decimal) -> str:
    text = f"{value:f}"
    return text.rstrip("0").rstrip(".") if "." in text else text


def _split_exponent(value: Decimal) -> tuple[str, int]:
    digits = "".join(map(str, value.as_tuple().digits)).rstrip("0")
    return f"{digits[0]}.{digits[1:]}".rstrip("."), value.adjusted()


def _pad_zeros(decimal: str) -> str:
    return re.escape(decimal) + ("0{0,16}" if "." in decimal else r"(\.0{1,16})?")


def _format_magnitudes(low: Bound | None, high: Bound | None) -> str:
    """Match the unsigned numbers above 0 that are within the bounds."""
    decimals = [_DECIMAL, "/[0.]*[1-9][0-9.]*/"]
    mantissas: dict[int, list[str]] = {}  # by the exponent of a bound
    first_exponent, last_exponent = -MAX_EXPONENT, MAX_EXPONENT
    if low is not None and low.value > 0:
        decimals.append(_format_greater(_format_decimal(low.value), not low.is_exclusive))
        mantissa, exponent = _split_exponent(low.value)
        mantissas[exponent] = [_format_greater(mantissa, not low.is_exclusive)]
        first_exponent = exponent + 1
    if high is not None:
        decimals.append("~" + _format_greater(_format_decimal(high.value), high.is_exclusive))
        mantissa, exponent = _split_exponent(high.value)
        mantissas.setdefault(exponent, []).append(
            "~" + _format_greater(mantissa, high.is_exclusive)
        )
        last_exponent = exponent - 1
    forms = [" & ".join(decimals)]
    for exponent, comparisons in mantissas.items():
        forms.append(
            f"({' & '.join([_MANTISSA, *comparisons])}) {_format_exponents(exponent, exponent)}"
        )
    if first_exponent <= last_exponent:
        forms.append(f"{_MANTISSA} {_format_exponents(first_exponent, last_exponent)}")
    return f"({' | '.join(forms)})"


def _format_greater(decimal: str, includes_equal: bool) -> str:
    """Among unsigned numbers without an exponent, match those above the positive `decimal`."""
    digit_count = len(decimal.partition(".")[0])
    significant = decimal.rstrip("0.")
    prefixes = [re.escape(significant) + ("" if includes_equal else "[0.]*[1-9]")]
    prefixes += [
        f"{re.escape(significant[:index])}[{int(digit) + 1}-9]"
        for index, digit in enumerate(significant)
        if digit not in "9."
    ]
    same_length = rf"/[0-9]{{{digit_count}}}(\.[0-9]*)?/ & /({'|'.join(prefixes)})[0-9.]*/"
    return f"(/[0-9]{{{digit_count + 1}}}[0-9.]*/ | {same_length})"


def _format_exponents(first: int, last: int) -> str:
    forms = []
    for sign, low, high in ((r"\+?", first, last), ("-", -last, -first)):
        if (low := max(low, 0)) <= high:
            digits = f'%regex {{"type": "integer", "minimum": {low}, "maximum": {high}}}'
            forms.append(f"/[eE]{sign}0{{0,2}}/ (/[0-9]+/ & ({digits}))")
    return f"({' | '.join(forms)})"


@lru_cache(256)
def _format_powers(divisors: tuple[Number, ...], max_exponent: int) -> list[str]:
    """Match the multiples of all `divisors` that consist of one digit and an exponent."""
    digits_by_exponents: dict[tuple[int, int], str] = defaultdict(str)
    for digit in range(1, 10):
        exponents = range(-MAX_EXPONENT, min(max_exponent, MAX_EXPONENT - (digit > 1)) + 1)
        index = bisect_left(exponents, True, key=partial(_is_multiple, divisors, digit))
        if index < len(exponents):
            digits_by_exponents[exponents[index], exponents[-1]] += str(digit)
    return [
        f"/[{digits}]/ {_format_exponents(*bounds)}"
        for bounds, digits in digits_by_exponents.items()
    ]


def _is_multiple(divisors: Sequence[Number], digit: int, exponent: int) -> bool:
    value = digit * Fraction(10) ** exponent
    return all(value % Fraction(str(divisor)) == 0 for divisor in divisors)


def _factor_multiples(is_bounded: bool, divisor: Number) -> str | None:
    """As `_format_multiples`, but the trailing zeros of an integer need no remainders."""
    decimal = _format_decimal(Decimal(str(divisor)))
    digits = decimal.replace(".", "").strip("0")
    expression = _format_multiples(divisor)
    if expression is None or (is_bounded and int(digits) > MAX_BOUNDED_REMAINDER_COUNT):
        return None
    if not decimal.endswith("0"):
        return expression
    factors = f'/[0-9]+/ & (%regex {{"type": "integer", "multipleOf": {digits}}})'
    return rf"(({factors}) /0{{{len(decimal) - len(digits)}}}(\.0{{1,16}})?/)"


def _format_multiples(divisor: Number) -> str | None:
    """Return None if the automaton, with a state for each remainder, would be too large."""
    numerator, denominator = Decimal(str(divisor)).as_integer_ratio()
    decimal = _format_decimal(Decimal(str(divisor)))
    if len(decimal) > 9 or len(decimal.replace(".", "").strip("0")) > MAX_DIVISOR_DIGIT_COUNT:
        return None
    # llguidance requires the divisor's count of fractional digits, so each count has its own.
    steps = {
        _format_decimal(
            Decimal(math.lcm(numerator * 10**count, denominator) // denominator) / 10**count
        )
        for count in range(len(decimal.partition(".")[2]) + 1)
    }
    forms = [f'(%regex {{"type": "number", "multipleOf": {step}}})' for step in sorted(steps)]
    return rf"(/[0-9.]+/ & ({' | '.join(forms)}) /\.?0{{0,16}}/)"
