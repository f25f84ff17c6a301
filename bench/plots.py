"""Draws docs/plots/NAME.svg from docs/plots/NAME.jsonl, which has a line for each measured run.

To add runs, append lines; `--record FILE` makes the benchmarks write them. A figure that no line has gets no panel.
"""

import argparse
import json
import statistics
from pathlib import Path

import matplotlib.figure
from matplotlib.ticker import NullLocator

FOLDER = Path(__file__).resolve().parents[1] / "docs/plots"
STYLE = {
    "svg.fonttype": "none",
    "svg.hashsalt": "tine",  # So that the same data gives the same file.
    "font.size": 9,
    "axes.titlesize": 9,
    "axes.spines.top": False,
    "axes.spines.right": False,
    "legend.frameon": False,
}


def values_by(key, rows, figure):
    """The figure's values for each value of `key`, in the file's order. A null stands for a job that was lost."""
    groups = {}
    for row in rows:
        if figure in row:
            groups.setdefault(row[key], []).extend([] if row[figure] is None else [row[figure]])
    return groups


def bars(key, figure):
    """A bar at the median of each group of runs, and a dot for each run."""

    def draw(axes, rows):
        groups = values_by(key, rows, figure)
        for place, values in enumerate(groups.values()):
            label = "job lost"
            if values:
                median = statistics.median(values)
                axes.bar(place, median, color=f"C{place}", alpha=0.7)
                axes.plot([place] * len(values), values, "k.", markersize=4)
                label = f"{median:,.0f}" if median >= 100 else f"{median:.3g}"
            axes.annotate(label, (place, max(values, default=0)), (0, 4), textcoords="offset points", ha="center")
        axes.set_xticks(range(len(groups)), groups)
        axes.set_xlim(-0.6, len(groups) - 0.4)
        axes.margins(y=0.15)

    return [figure], draw


def curves(figures, target=None):
    """Figures, by their labels, against the number of nodes: a line through the medians, and a dot for each run."""

    def draw(axes, rows):
        for colour, (label, figure) in enumerate(figures.items()):
            groups = dict(sorted(values_by("nodes", rows, figure).items()))
            axes.plot(groups.keys(), list(map(statistics.median, groups.values())), color=f"C{colour}", label=label)
            for nodes, values in groups.items():
                axes.plot([nodes] * len(values), values, ".", color=f"C{colour}")
        if target:
            axes.axhline(target, color="grey", linestyle="--", linewidth=1, label="target")
        axes.set(xscale="log", yscale="log", xlabel="nodes")
        sizes = sorted({row["nodes"] for row in rows})
        axes.set_xticks(sizes, map(str, sizes))
        axes.xaxis.set_minor_locator(NullLocator())
        low, high = axes.get_ylim()
        axes.set_ylim(low / 3, high * 3)
        axes.yaxis.set_major_formatter("{x:,.10g}")
        axes.yaxis.set_minor_locator(NullLocator())
        axes.grid(axis="y", alpha=0.3)
        axes.legend(fontsize=8)

    return figures.values(), draw


def seconds_along(place, label):
    """Each commit's time, and that of threads, as `place` grows. A cross is a run that was given up, at its limit."""

    def draw(axes, rows):
        rows = [row for row in rows if place in row]
        lines = {"threads": values_by(place, rows, "threads_s")}
        for commit in dict.fromkeys(row["commit"] for row in rows):
            lines[commit] = values_by(place, [row for row in rows if row["commit"] == commit], "seconds")
        for colour, (name, groups) in enumerate(lines.items()):
            ended = {x: values for x, values in sorted(groups.items()) if values}
            axes.plot(ended.keys(), list(map(statistics.median, ended.values())), ".-", color=f"C{colour}", label=name)
            for row in rows:
                if row["commit"] == name and row["seconds"] is None:
                    axes.plot(row[place], row["limit_s"], "x", color=f"C{colour}")
        axes.set(xscale="log", xlabel=label, ylim=(0, None))
        places = sorted(lines["threads"])
        axes.set_xticks(places, map(str, places), fontsize=7)
        axes.xaxis.set_minor_locator(NullLocator())
        axes.legend(fontsize=8)

    return [place], draw


def busiest_and_median(figure):
    return curves({"busiest node": f"job.most_{figure}", "median node": f"job.median_{figure}"})


def idle_and_busy(figure):
    return curves({"idle": f"idle.{figure}", "during a job": f"job.{figure}"})


def idle_before_and_after(figure, target):
    return curves({"new": f"idle.{figure}", "after jobs": f"idle_again.{figure}"}, target)


PLOTS = {
    "night": {
        "Last job acknowledged after, s": bars("commit", "seconds"),
        "Efficiency": bars("commit", "efficiency"),
        "Median wait, s": bars("commit", "median_wait_s"),
    },
    "peers": {
        "Regression, s": bars("system", "regression_s"),
        "Merge storm and read-back, s": bars("system", "storm_s"),
        "Empty tasks a second": bars("system", "empty_per_s"),
        "Regression with a worker killed, s": bars("system", "worker_killed_s"),
        "Regression with the master killed, s": bars("system", "master_killed_s"),
    },
    "shapes": {
        "Random reads of a table, s": seconds_along("table_mb", "MB"),
        "8,192 leaves of a fork tree, s": seconds_along("depth", "depth"),
    },
    "growth": {
        "Messages in one job": busiest_and_median("messages"),
        "MB in one job": busiest_and_median("mb"),
        "Connections at its end": busiest_and_median("connections"),
        "etcd: requests a second": idle_and_busy("etcd_requests_per_s"),
        "etcd: kB sent a second": idle_and_busy("etcd_sent_kb_per_s"),
        "etcd: cores": idle_and_busy("etcd_cores"),
        "Seconds to start": curves({"cluster up": "up.seconds"}, target=60),
        "Idle: largest node, MB": idle_before_and_after("most_resident_mb", target=30),
        "Idle: all nodes, cores": idle_before_and_after("node_cores", target=2),
    },
}


def draw_plot(panels, rows):
    drawn = {title: draw for title, (figures, draw) in panels.items() if any(f in row for f in figures for row in rows)}
    columns = min(3, len(drawn))
    lines = -(-len(drawn) // columns)
    picture = matplotlib.figure.Figure(figsize=(3.2 * columns, 2.6 * lines), layout="constrained")
    for place, (title, draw) in enumerate(drawn.items(), 1):
        draw(picture.add_subplot(lines, columns, place, title=title), rows)
    return picture


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--png", type=Path, help="a folder for copies as PNG")
    options = parser.parse_args()
    matplotlib.rcParams.update(STYLE)
    for name, panels in PLOTS.items():
        picture = draw_plot(panels, [json.loads(line) for line in (FOLDER / f"{name}.jsonl").read_text().splitlines()])
        picture.savefig(FOLDER / f"{name}.svg", metadata={"Date": None})
        if options.png:
            picture.savefig(options.png / f"{name}.png")


if __name__ == "__main__":
    main()
