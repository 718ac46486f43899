"""The result of a run as text for the terminal."""

from layerpool.testbed.reports.report import Report


def list_failures(report: Report) -> list[str]:
    counts = {
        "have a wrong token": (report["verification"] or {}).get("wrong_stream_count"),
        "skip, repeat or lack a token": report["malformed_stream_count"],
        "were lost": report["outcome_counts"].get("lost"),
    }
    return [f"{count} streams {problem}" for problem, count in counts.items() if count]


def format_summary(report: Report) -> str:
    def format_seconds(key: str) -> str:
        return "-" if report[key] is None else f"{report[key]:.2f} s"

    ratio, verification = report["ceiling_ratio"], report["verification"]
    rows = {
        "Throughput": f"{report['generated_tokens_per_s']:.1f} tokens/s"
        + (f", {ratio:.1%} of the ceiling" if ratio is not None else ""),
        "Token gap": f"median {format_seconds('inter_token_p50_s')}, "
        f"p99 {format_seconds('inter_token_p99_s')}, longest {format_seconds('max_pause_s')}",
        "First token": f"median {format_seconds('time_to_first_token_p50_s')}, "
        f"p99 {format_seconds('time_to_first_token_p99_s')}",
        "Requests": ", ".join(
            f"{count} {name}" for name, count in sorted(report["outcome_counts"].items())
        ),
        "Moved layers": report["moved_layer_count"],
        "CPU steal": f"{report.get('cpu_steal_ratio', 0):.1%} of this machine's runnable time",
        "Reference": f"{verification['token_count']} tokens compared, "
        f"{verification['wrong_stream_count']} streams differ"
        if verification
        else "not compared",
    }
    if uplinks := report.get("uplinks"):
        rows["Uplink use"] = ", ".join(
            f"{switch} {uplink['utilization']:.0%}" for switch, uplink in uplinks.items()
        )
    lines = [f"{name:<13} {value}" for name, value in rows.items()]
    return "\n".join([*lines, *(f"{'Warning':<13} {text}" for text in report["warnings"])])
