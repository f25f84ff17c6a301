"""Children make data all over the cluster, and then it is read in several ways. It means most on separate machines."""

import rig

# For each case, the bytes at scale 1 and the program's flags.
CASES = {
    "root": (2e9, "--by-root"),
    "backwards": (0.5e9, "--by-root", "--backwards"),
    "parts": (8e9,),
    "table": (1e9, "--random-reads", 20000),
    "sparse": (8e9, "--random-reads", 20),
}


def main():
    options = rig.parse_arguments(__doc__, nodes=8, cases=tuple(CASES), anywhere=True)
    with rig.chosen_cluster(options) as cluster:
        for case in options.cases:
            size, *flags = CASES[case]
            phases = rig.run(cluster, "remote_reads", "--bytes", round(size * options.scale), *flags).phases
            make, read = phases["make"], phases["read"]
            most_mb = max(read.received) / rig.MB
            print(
                f"{case:10} made in {make.seconds:.2f} s, read in {read.seconds:.2f} s; {sum(read.received) / rig.MB:.0f} MB moved, "
                f"at most {most_mb:.0f} into one node, {most_mb / read.seconds:.0f} MB/s",
                flush=True,
            )


if __name__ == "__main__":
    main()
