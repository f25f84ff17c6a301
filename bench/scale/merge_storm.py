"""10,000 children each write 5 MB and join one parent; then a second round reads it all back."""

import rig


def main():
    cases = ("dense", "interleaved", "conflict", "coverage")
    options = rig.parse_arguments(__doc__, nodes=32, cases=cases)
    children = ("--children", max(8, round(10000 * options.scale)))
    with rig.local_cluster(options.nodes, options.slots) as cluster:
        if "dense" in options.cases:
            rig.show("dense", rig.run(cluster, "merge_storm", *children))
            rig.show("dense, each child reading the clock", rig.run(cluster, "merge_storm", *children, "--clock"))
        if "interleaved" in options.cases:
            for grain in (1, 8, 100):
                report = rig.run(cluster, "merge_storm", *children, "--bytes", 500_003, "--interleave", grain)
                rig.show(f"interleaved at {grain} bytes", report)
        if "conflict" in options.cases:
            report = rig.run(cluster, "merge_storm", *children, "--conflict", expect="conflict")
            conflict, last = report.result["conflict"], report.result["steps"] - 1
            assert (conflict["other"], conflict["task"]) == ("0.0", f"0.{last}") and last + 1 >= children[1], conflict
            rig.show("one byte written by the first and the last", report)
        if "coverage" in options.cases:
            report = rig.run(cluster, "merge_storm", "--coverage", "--children", round(60000 * options.scale))
            rig.show("coverage", report)


if __name__ == "__main__":
    main()
