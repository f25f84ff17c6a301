"""Stretches of other nodes' data are read with several kinds of loop. Shows how much moves for each byte that is read."""

import rig

LOOPS = ("accumulate", "copy", "backwards", "records", "histogram", "rows", "sentinel")  # In the program's order.


def main() -> None:
    options = rig.parse_arguments(__doc__, nodes=8, cases=LOOPS, anywhere=True)
    sizes = ("--bytes", round(16e9 * options.scale), "--tasks", round(1000 * options.scale))
    with rig.chosen_cluster(options) as cluster:
        for loop in options.cases:
            report = rig.run(cluster, "stretches", *sizes, "--loop", LOOPS.index(loop))
            read = report.phases[loop]
            share = sum(read.received) / report.figures["read_bytes"]
            print(f"{loop:10} {read.seconds:.2f} s; {share:.2f} bytes moved for each read", flush=True)


if __name__ == "__main__":
    main()
