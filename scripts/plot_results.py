#!/usr/bin/env python3
"""Plots the JSON files that `nilhaven bench --json` writes."""

import argparse
import itertools
import json
import math
from pathlib import Path
from typing import Any

from matplotlib.axes import Axes
from matplotlib.figure import Figure

Summary = dict[str, Any]

DEADLINE_MS = 200
PERCENTILES = (("p50_ms", "p50", "-"), ("p999_ms", "p99.9", "--"))
ROLES = ("members", "aggregators")
SIZES = (("rss_bytes", "memory"), ("disk_bytes", "disk"))
OUTCOMES = (
    ("verdicts", "verdicts in time"),
    ("final_refusals", "final refusals"),
    ("provisional_refusals", "provisional refusals"),
    ("late", "late"),
)


def load_summaries(path: Path) -> list[Summary]:
    """Returns the summaries in `path`, which holds one, or an array from `--rates`."""
    document = json.loads(path.read_text())
    summaries = document if isinstance(document, list) else [document]
    if not summaries or not all(isinstance(summary, dict) for summary in summaries):
        raise ValueError("it holds no summary")
    return summaries


def format_latency_axes(axes: Axes) -> None:
    """Marks the deadline, and clips timeouts so that they do not flatten the rest."""
    axes.axhline(DEADLINE_MS, color="black", linewidth=0.8, label="deadline")
    axes.set(ylabel="latency (ms)", ylim=(0, 1.5 * DEADLINE_MS))


def plot_rates(series: dict[str, list[Summary]]) -> Figure:
    """Plots latency and verdict throughput against the query rate, for each series."""
    figure = Figure(figsize=(10, 4), layout="constrained")
    latency, throughput = figure.add_subplot(1, 2, 1), figure.add_subplot(1, 2, 2)
    for index, (name, unsorted) in enumerate(series.items()):
        summaries = sorted(unsorted, key=lambda summary: summary["queries_per_s"])
        rates = [summary["queries_per_s"] for summary in summaries]
        color = f"C{index}"
        for key, label, style in PERCENTILES:
            values = [summary[key] for summary in summaries]
            latency.plot(rates, values, f"o{style}", c=color, label=f"{name} {label}")
        verdict_rates = [summary["verdicts_per_s"] for summary in summaries]
        throughput.plot(rates, verdict_rates, "o-", c=color, label=name)
    format_latency_axes(latency)
    throughput.set_ylabel(f"verdicts within {DEADLINE_MS} ms per second")
    throughput.set_ylim(bottom=0)
    for axes in (latency, throughput):
        axes.set_xlabel("queries per second")
        axes.set_xlim(left=0)
        axes.grid(alpha=0.3)
        axes.legend(fontsize="small")
    return figure


def shade_events(axes: Axes, workload: Summary, *, is_labelled: bool) -> None:
    """Shades the interval of each event that does not last for the whole run."""
    for event in workload["events"]:
        if event["whole_run"]:
            continue
        start_s = event["at_s"]
        axes.axvspan(start_s, start_s + event["duration_s"], color="gray", alpha=0.12)
        if is_labelled:
            keys = ("kind", "count", "role", "disk")
            label = " ".join(str(event[key]) for key in keys if event.get(key))
            transform = axes.get_xaxis_transform()
            axes.text(start_s, 1.02, label, transform=transform, rotation=20, size=7)


def plot_timeline(summary: Summary) -> Figure:
    """Plots outcomes, latency, responders, memory and disk for each second of a run."""
    timeline = summary["timeline"]
    times_s = [entry["time_s"] + 0.5 for entry in timeline]
    figure = Figure(figsize=(10, 9), layout="constrained")
    outcomes, latency, responders, storage = (figure.add_subplot(4, 1, row) for row in range(1, 5))
    for key, label in OUTCOMES:
        outcomes.plot(times_s, [entry[key] for entry in timeline], label=label)
    outcomes.set_yscale("symlog")
    outcomes.set_ylabel("queries per second")
    outcomes.set_ylim(0, 3 * max(1, *(entry["queries"] for entry in timeline)))
    for key, label, style in PERCENTILES:
        latency.plot(times_s, [entry[key] for entry in timeline], style, label=label)
    format_latency_axes(latency)
    counts = [entry["mean_responders"] or math.nan for entry in timeline]
    responders.plot(times_s, counts, label="mean")
    min_responders = summary["workload"]["consortium"]["min_responders"]
    responders.axhline(min_responders, color="black", linewidth=0.8, label="k")
    responders.set_ylabel("responders")
    for role in ROLES:
        for key, label in SIZES:
            sizes = [entry[role][key] for entry in timeline]
            if None not in sizes:
                sizes_gb = [size / 1e9 for size in sizes]
                storage.plot(times_s, sizes_gb, label=f"{role}: {label}")
    storage.set(ylabel="GB", xlabel="seconds after warm-up")
    for axes in (outcomes, latency, responders, storage):
        shade_events(axes, summary["workload"], is_labelled=axes is outcomes)
        axes.set_xlim(0, len(timeline))
        axes.grid(alpha=0.3)
        axes.legend(fontsize="small", loc="center left", bbox_to_anchor=(1, 0.5))
    return figure


def plot_soak(summary: Summary) -> Figure:
    """Plots latency, missed verdicts, memory and disk for each minute of a run."""
    minutes = summary["minutes"]
    times = [entry["time_s"] / 60 + 0.5 for entry in minutes]
    figure = Figure(figsize=(10, 9), layout="constrained")
    panels = [figure.add_subplot(3, 2, index) for index in range(1, 7)]
    latency, missed, *sizes = panels
    for key, label, style in PERCENTILES:
        latency.plot(times, [entry[key] for entry in minutes], f".{style}", label=label)
    format_latency_axes(latency)
    percentages = [100 * (1 - entry["verdict_fraction"]) for entry in minutes]
    missed.plot(times, percentages, ".-")
    missed.axhline(0.1, color="black", linewidth=0.8)
    missed.set_ylabel("no verdict in time (%)")
    for axes, ((key, label), role) in zip(sizes, itertools.product(SIZES, ROLES), strict=True):
        sizes_gb = [(entry[role][key] or math.nan) / 1e9 for entry in minutes]
        axes.plot(times, sizes_gb, ".-")
        axes.set_ylabel(f"{label} of all {role} (GB)")
    retention_minutes = summary["workload"]["consortium"]["retention_s"] / 60
    for axes in panels:
        axes.axvline(retention_minutes, color="gray", linestyle=":", label="retention period")
        axes.set(xlabel="minutes after warm-up", xlim=(0, len(minutes)))
        axes.set_ylim(0, 1.1 * axes.get_ylim()[1])
        axes.grid(alpha=0.3)
    latency.legend(fontsize="small")
    return figure


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("plot", choices=("rates", "timeline", "soak"))
    parser.add_argument(
        "files",
        nargs="+",
        type=Path,
        help="rates: one series for each file, named after it; timeline, soak: one run",
    )
    parser.add_argument("--output", required=True, type=Path, help="a .png or .svg")
    arguments = parser.parse_args()

    series: dict[str, list[Summary]] = {}
    for path in arguments.files:
        try:
            series.setdefault(path.stem, []).extend(load_summaries(path))
        except (OSError, ValueError) as error:
            parser.error(f"cannot use {path}: {error}")
    runs = [summary for summaries in series.values() for summary in summaries]
    plot_run = {"timeline": plot_timeline, "soak": plot_soak}.get(arguments.plot)
    if plot_run and len(runs) != 1:
        parser.error(f"a {arguments.plot} plot needs exactly one run, found {len(runs)}")
    try:
        figure = plot_run(runs[0]) if plot_run else plot_rates(series)
    except KeyError as error:
        parser.error(f"the input is not a benchmark summary: it has no key {error}")
    figure.savefig(arguments.output, dpi=110)


if __name__ == "__main__":
    main()
