"""10,000 children each write 5 MB and join one parent; then a second round reads it all back."""

import statistics
import subprocess

import rig
from harness import build

SHARERS = 8
GRAINS = 1, 8, 100
INTERLEAVED_SHARE_BYTES = 500_003


def yardstick(name, *arguments):
    """The one number that a program of this folder prints, which runs outside any cluster."""
    return float(subprocess.check_output([build.BUILD / "bench/scale" / name, *map(str, arguments)]))


class Storms:
    """Each case shows its runs, and returns a line of the figures that have targets."""

    def __init__(self, cluster, options):
        self.cluster, self.options = cluster, options
        self.children = SHARERS * max(1, round(10000 * options.scale / SHARERS))

    def run(self, title, *arguments, children=None, expect="ok"):
        report = rig.run(self.cluster, "merge_storm", "--children", children or self.children, *arguments, expect=expect)
        rig.show(title, report)
        return report

    def parents_mb(self, report):
        """Only the nodes' logs say which is the parent's. Without them, this is the most that any received."""
        if self.options.cluster:
            return max(report.phases["write"].received) / rig.MB
        ids = [node["id"] for node in self.cluster.nodes()]
        return report.phases["write"].received[ids.index(self.cluster.lead_of(report.result["run"]))] / rig.MB

    def plain(self):
        flags = "--children", self.children, "--processes", self.options.nodes * self.options.slots
        seconds = [yardstick("plain_storm", *flags) for _ in range(2)]
        return f"{seconds[0]:.2f} s, then {seconds[1]:.2f} s"

    def dense(self):
        report = self.run("dense")
        write, read = report.phases["write"], report.phases["read"]
        return f"write {write.seconds:.2f} s, read {read.seconds:.2f} s, parent got {self.parents_mb(report):.1f} MB"

    def tail(self):
        report = self.run("dense, each child reading the clock", "--clock", "--write-only")
        return f"write {report.phases['write'].seconds:.2f} s, joined {report.figures['tail_s']:.3f} s after the last child"

    def conflict(self):
        clean = self.run("dense, first round only", "--write-only")
        report = self.run("one byte written by the first and the last", "--conflict", expect="conflict")
        found = report.result["conflict"]
        expected = "0.0", f"0.{self.children - 1}", report.figures["address"]
        assert (found["other"], found["task"], int(found["address"], 16)) == expected, found
        return f"{report.wall_s:.2f} s, {report.wall_s / clean.wall_s:.2f} times a clean run's (write {clean.phases['write'].seconds:.2f} s)"

    def interleaved(self, *flags, children=None):
        figures = []
        for grain in GRAINS:
            arguments = "--interleave", grain, *flags
            report = self.run(" ".join(map(str, arguments)), "--bytes", INTERLEAVED_SHARE_BYTES, *arguments, children=children)
            write, read = report.phases["write"], report.phases["read"]
            received = [first + second for first, second in zip(write.received, read.received)]
            figures.append(
                f"at {grain}: write {write.seconds:.2f} s, read {read.seconds:.2f} s, parent got "
                f"{self.parents_mb(report):.0f} MB, most over mean {max(received) / statistics.mean(received):.2f}"
            )
        return "; ".join(figures)

    def shuffled(self):
        """A sixteenth as much, which is all that fitted when irregular masks went to the parent."""
        return self.interleaved("--shuffle", children=SHARERS * max(1, self.children // SHARERS // 16))

    def merging(self):
        speeds = [
            f"at {grain}{' shuffled' if flags else ''} {yardstick('masked_merge', '--interleave', grain, *flags):.2f}"
            for flags in ([], ["--shuffle"])
            for grain in GRAINS
        ]
        return f"GB/s a core: {', '.join(speeds)}"

    def coverage(self, hits=2000):
        children = round(60000 * self.options.scale)
        report = self.run(f"coverage, {hits or 'all'} hits each", "--coverage", "--hits", hits, children=children)
        write = report.phases["write"]
        return f"{write.seconds:.2f} s, parent got {self.parents_mb(report):.1f} MB, most {max(write.received) / rig.MB:.1f}"

    def saturated(self):
        return self.coverage(hits=0)


def main():
    cases = ("plain", "dense", "tail", "conflict", "interleaved", "shuffled", "merging", "coverage", "saturated")
    options = rig.parse_arguments(__doc__, nodes=32, cases=cases, anywhere=True)
    with rig.chosen_cluster(options) as cluster:
        storms = Storms(cluster, options)
        lines = [f"{case}: {getattr(storms, case)()}" for case in options.cases]
    print("\nIn short", *lines, sep="\n")


if __name__ == "__main__":
    main()
