"""A cluster that began with one or two nodes and then grew, as release 0.1.0 allowed."""

import re
import shutil
from collections.abc import Callable
from typing import Any

from harness.forgetting import restart_together


class Growing:
    """`cluster` runs with `first` nodes. The folders of the `later` ones are ready, but nobody knows of them."""

    def __init__(self, start_cluster: Callable[..., Any], first: int, later: int, *flags: object) -> None:
        self.cluster = cluster = start_cluster(first + later, *flags)
        cluster.down()
        self.added = [f"n{index}" for index in range(first, first + later)]
        for data_dir in cluster.dir.glob("nodes/*/data"):
            shutil.rmtree(data_dir)
        self._grown = "\n[[etcd]]".join((cluster.dir / "cluster.toml").read_text().split("\n[[etcd]]")[:2])
        small = re.sub(rf'.*# ({"|".join(self.added)})\n', "", self._grown)
        for file in cluster.dir.glob("**/cluster.toml"):
            file.write_text(re.sub(r"node_count = \d+", f"node_count = {first}", small))
        cluster.up(first)

    def name_the_rest(self) -> None:
        """As an `add` that was interrupted while it waited for them to start."""
        draft = self.cluster.dir / "cluster.toml.draft"  # Clients may be reading the file just now.
        draft.write_text("generation = 1\n" + self._grown)
        draft.replace(self.cluster.dir / "cluster.toml")
        self.cluster.check("cluster", "retain")  # It puts the folder's configuration into etcd.
        for node_id in self.added:
            shutil.copy(self.cluster.dir / "cluster.toml", self.cluster.dir / "nodes" / node_id)

    def grow(self) -> None:
        self.name_the_rest()
        restart_together(self.cluster, *self.added)
        self.cluster.check("cluster", "add", "--hosts", self.cluster.node(self.added[0])["address"])  # It seats them.
