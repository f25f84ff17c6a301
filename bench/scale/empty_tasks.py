"""Tasks a second when they do next to nothing: on one node with every core, and on 16 nodes."""

import os

import rig


def main():
    options = rig.parse_arguments(__doc__, nodes=16)
    counts = {"parallel_for": 200000, "fork": 10000, "join_next": 20000}
    counts = {name: max(1, round(count * options.scale)) for name, count in counts.items()}
    flags = ("--children", counts["parallel_for"], "--forks", counts["fork"], "--joins", counts["join_next"])
    cores = len(os.sched_getaffinity(0))
    for nodes in (1, options.nodes):
        with rig.local_cluster(nodes, max(1, cores // nodes)) as cluster:
            report = rig.run(cluster, "empty_tasks", *flags)
        rates = ", ".join(f"{name} {count / report.phases[name].seconds:,.0f}" for name, count in counts.items())
        print(f"tasks a second on {nodes} node(s): {rates}")


if __name__ == "__main__":
    main()
