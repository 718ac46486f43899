"""A pattern for each enforced value of `format`. The validator checks what a pattern cannot."""

from __future__ import annotations

_HEX = "[0-9a-fA-F]"

# RFC 3339. The year 0000 is excluded, as most date libraries refuse it.
_YEAR = r"([1-9]\d{3}|0[1-9]\d\d|00[1-9]\d|000[1-9])"
_MULTIPLE_OF_4 = "(0[48]|[2468][048]|[13579][26])"
_DATE = (
    rf"({_YEAR}-((0[1-9]|1[0-2])-(0[1-9]|1\d|2[0-8])|(0[13-9]|1[0-2])-(29|30)|(0[13578]|1[02])-31)"
    rf"|(\d\d{_MULTIPLE_OF_4}|{_MULTIPLE_OF_4}00)-02-29)"
)
_MINUTE = r"([01]\d|2[0-3]):[0-5]\d"
_TIME = rf"({_MINUTE}:[0-5]\d(\.\d+)?([zZ]|[+-]{_MINUTE})|23:59:60(\.\d+)?([zZ]|[+-]00:00))"
_DURATION_TIME = r"T(\d+H(\d+M(\d+S)?)?|\d+M(\d+S)?|\d+S)"
_DURATION = rf"P((\d+Y(\d+M(\d+D)?)?|\d+M(\d+D)?|\d+D)({_DURATION_TIME})?|{_DURATION_TIME}|\d+W)"

# RFC 3986
_OCTET = r"(25[0-5]|2[0-4]\d|1\d\d|[1-9]?\d)"
_IPV4 = rf"{_OCTET}(\.{_OCTET}){{3}}"
_GROUP = f"{_HEX}{{1,4}}"


def _format_ipv6_groups(min_count: int, max_count: int) -> str:
    """Match the end of an address, where an IPv4 address counts as two groups."""
    forms = [f"({_GROUP}:){{{max(min_count - 1, 0)},{max_count - 1}}}{_GROUP}"][:max_count]
    if max_count >= 2:
        forms.append(f"({_GROUP}:){{{max(min_count - 2, 0)},{max_count - 2}}}{_IPV4}")
    return f"({'|'.join(forms)})" + "?" * (min_count == 0)


_IPV6 = "|".join(
    [_format_ipv6_groups(8, 8), "::" + _format_ipv6_groups(0, 7)]
    + [f"({_GROUP}:){{{count}}}:{_format_ipv6_groups(0, 7 - count)}" for count in range(1, 8)]
)


def _format_uri_text(extra_characters: str) -> str:
    return f"([-a-zA-Z0-9._~!$&'()*+,;={extra_characters}]|%{_HEX}{_HEX})"


_PATH = _format_uri_text(":@/") + "*"
_QUERY = _format_uri_text(":@/?") + "*"
_AUTHORITY = rf"({_format_uri_text(':')}*@)?(\[({_IPV6})\]|{_format_uri_text('')}*)(:\d*)?"
_URI = (
    rf"[a-zA-Z][-a-zA-Z0-9+.]*:(//{_AUTHORITY}(/{_PATH})?|/?({_format_uri_text(':@')}{_PATH})?)"
    rf"(\?{_QUERY})?(#{_QUERY})?"
)

# RFC 1123 and RFC 5321
_LABEL = "[a-zA-Z0-9]([-a-zA-Z0-9]{0,61}[a-zA-Z0-9])?"
_HOSTNAME = rf"{_LABEL}(\.{_LABEL})*"
_ATOM = "[-a-zA-Z0-9!#$%&'*+/=?^_`{|}~]+"
_EMAIL = rf'({_ATOM}(\.{_ATOM})*|"[ !#-\[\]-~]+")@({_HOSTNAME}|\[({_IPV4}|IPv6:({_IPV6}))\])'

FORMAT_PATTERNS = {
    name: f"^({pattern})$"
    for name, pattern in {
        "date": _DATE,
        "date-time": f"{_DATE}[tT]{_TIME}",
        "duration": _DURATION,
        "email": _EMAIL,
        "hostname": _HOSTNAME,
        "ipv4": _IPV4,
        "ipv6": _IPV6,
        "time": _TIME,
        "uri": _URI,
        "uuid": f"{_HEX}{{8}}(-{_HEX}{{4}}){{3}}-{_HEX}{{12}}",
    }.items()
}


def _list_leap_second_patterns(prefix: str) -> list[str]:
    """A leap second follows 23:59:59 UTC. One pattern checks the hours, and one the minutes."""
    hours = "|".join(
        rf"{hour:02}:(59:60(\.\d+)?\+{(hour + 1) % 24:02}"
        rf"|([0-4]\d|5[0-8]):60(\.\d+)?\+{hour:02}|\d\d:60(\.\d+)?-{23 - hour:02})"
        for hour in range(24)
    )
    minutes = "|".join(
        rf"{minute:02}:60(\.\d+)?(\+\d\d:{(minute + 1) % 60:02}|-\d\d:{59 - minute:02})"
        for minute in range(60)
    )
    return [rf"^{prefix}({hours}):\d\d$", rf"^{prefix}\d\d:({minutes})$"]


# A string that matches all patterns of a list is valid too. Version 1 of the rules lacks these.
RARE_FORMAT_PATTERNS = {
    "date-time": _list_leap_second_patterns(f"{_DATE}[tT]"),
    "email": [
        rf'^({_ATOM}(\.{_ATOM})*|"([ !#-\[\]-~]|\\[ -~])*")'
        rf"@({_HOSTNAME}|\[({_IPV4}|[iI][pP][vV]6:({_IPV6}))\])$"
    ],
    "time": _list_leap_second_patterns(""),
}
