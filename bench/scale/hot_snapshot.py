"""10,000 children read 1 GiB that their parent made, then Zipf-distributed pages of 16 GiB."""

import rig


def main():
    options = rig.parse_arguments(__doc__, nodes=64)
    hot_mib, children = max(1, round(1024 * options.scale)), max(64, round(10000 * options.scale))
    with rig.local_cluster(options.nodes, options.slots) as cluster:
        report = rig.run(cluster, "hot_snapshot", "--children", children, "--hot-mib", hot_mib, "--all-mib", 16 * hot_mib)
    rig.show("hot snapshot", report)
    hot = report.phases["hot"]
    sent, received = (max(sizes) / (hot_mib << 20) for sizes in (hot.sent, hot.received))
    print(f"copies of the hot set: one node sent {sent:.2f} at most, and one received {received:.2f}")


if __name__ == "__main__":
    main()
