"""All the faults, how often each falls, and what it takes up of what the promises allow."""

import dataclasses
import itertools
import random

from promises import changes, corruption, faults, forgetting, lasting, remaking


@dataclasses.dataclass(frozen=True)
class Fault:
    inflict: object
    weight: int  # 0: it is not drawn, but falls at fixed places among those that are.
    every: int = 0  # Such a fault falls once in this many. The lasting ones take turns instead.
    width: int = 1  # How many of the two nodes that may be down at a time it takes up.
    disks: int = 0  # How many it damages.
    is_mild: bool = True
    is_outage: bool = True  # Whether it keeps other nodes from reading its node's copies.
    is_silent: bool = False  # Whether the cluster has to find the damage by itself.
    is_only_in_vault: bool = False  # Then its disk counts as lost no longer than the count of copies shows it to be.
    is_lasting: bool = False
    is_change: bool = False  # Of the cluster's nodes. Of two at once, one would be refused.
    needs_member: bool = False  # Of etcd, so it waits until one more may be unsound.
    forgets: bool = False  # Whether it lets the cluster lose what it had not acknowledged.
    needs_namespaces: bool = False
    needs_command: str = ""  # One that earlier releases lack.
    is_default: bool = True  # Otherwise --only must name it, or its family if that has no other kind.

    @property
    def name(self):
        return self.inflict.__name__

    @property
    def family(self):
        return self.inflict.__module__.rpartition(".")[2].replace("faults", "clean")

    @property
    def needs_every_node(self):
        """Then no lasting fault may be going on."""
        return not self.is_mild or (self.is_change and self.width > 1)


def _corruption(inflict, weight, **more):
    return Fault(inflict, weight, disks=1, is_outage=False, is_silent=True, **more)


def _forgetting(inflict, **more):
    return Fault(inflict, 0, width=2, disks=2, is_mild=False, **more)


FAULTS = [
    Fault(faults.kill, 12),
    Fault(faults.kill_lead, 12),
    Fault(faults.kill_lead_as_it_acknowledges, 12),
    Fault(faults.pause, 4),
    Fault(faults.pause_lead, 4),
    Fault(faults.pause_lead_until_replaced, 0, every=20),
    Fault(faults.empty_disk, 4, disks=1),
    Fault(faults.cut_lead_then_kill_it, 1, needs_namespaces=True, is_default=False),
    Fault(faults.destroy_two_replicas_once_acknowledged, 2, width=2, disks=2),
    Fault(faults.copy_disk, 2),
    Fault(faults.old_disk, 3, disks=1),
    Fault(faults.flip_bits, 3, disks=1),
    Fault(faults.rot_disk, 1, disks=1),
    Fault(faults.jump_clock, 3, is_outage=False),
    Fault(faults.full_disk, 3, is_outage=False, needs_namespaces=True),
    Fault(faults.cut_off, 2, needs_namespaces=True),
    Fault(faults.cut_off_lead, 2, needs_namespaces=True),
    Fault(faults.cut_one_way, 3, needs_namespaces=True),
    Fault(faults.cut_some_links, 3, needs_namespaces=True),
    Fault(faults.split_in_two, 1, width=2, is_mild=False, needs_namespaces=True),
    Fault(faults.lose_quorum, 2, width=2, is_mild=False),
    Fault(faults.crash_everything, 2, width=2, is_mild=False),
    _corruption(corruption.rot_packs, 2, is_only_in_vault=True),
    _corruption(corruption.rot_shared_file, 2, is_only_in_vault=True),
    _corruption(corruption.rot_index, 2, is_only_in_vault=True),
    _corruption(corruption.lose_folder, 2),
    _corruption(corruption.rot_etcd, 3, needs_member=True),
    Fault(corruption.rot_input_log, 2, width=2),
    _forgetting(forgetting.old_disk_while_a_minority_is_down, every=150),
    _forgetting(forgetting.go_on_without_proof, every=180, forgets=True, needs_command="cluster recover"),
    Fault(changes.replace_node, 1, is_change=True),
    Fault(changes.drain_and_empty_disk, 2, is_change=True),
    Fault(changes.drain_a_log_and_lose_its_lead, 1, width=2, disks=2, is_change=True),
    Fault(changes.kill_holder_as_the_bin_is_used, 8),
    Fault(remaking.cut_off_lead_as_it_overwrites, 0, every=130, needs_namespaces=True, is_default=False),
    Fault(remaking.kill_lead_after_second_tries, 0, every=170, is_default=False),
    Fault(remaking.kill_worker_that_holds_text, 0, every=230, is_default=False),
    Fault(remaking.kill_nodes_with_checkpoints, 0, every=190, is_default=False),
    Fault(remaking.rot_checkpoints_and_kill, 0, every=250, is_default=False),
    Fault(remaking.rot_spill_file, 0, every=270, is_default=False),
    Fault(lasting.hang_disk, 0, disks=1, is_lasting=True),
    Fault(lasting.slow_disk, 0, is_lasting=True),
    Fault(lasting.close_port, 0, disks=1, is_lasting=True, needs_namespaces=True),
    Fault(lasting.cut_some_links_for_good, 0, is_lasting=True, needs_namespaces=True),
    Fault(lasting.split_but_for_one_node, 0, width=2, is_mild=False, is_lasting=True, needs_namespaces=True),
    Fault(lasting.never_return, 0, disks=1, is_lasting=True),
]

LASTING_EVERY = 50  # So that 300 faults have one of each.


def plan(wanted, count, seed):
    """Faults with their numbers. Those of no weight come on top of `count`, and leave the others as they would be."""
    drawn, undrawn = [f for f in wanted if f.weight], [f for f in wanted if not f.weight]
    if not drawn:
        return list(enumerate(undrawn * count))
    planned = list(enumerate(random.Random(f"faults {seed}").choices(drawn, [f.weight for f in drawn], k=count)))
    fixed, enduring = [f for f in undrawn if not f.is_lasting], [f for f in undrawn if f.is_lasting]
    random.Random(f"lasting {seed}").shuffle(enduring)
    extra = [(place, fault) for fault in fixed for place in range(fault.every // 2, count, fault.every)]
    extra += zip(range(2, count, LASTING_EVERY), itertools.cycle(enduring))
    for place, fault in sorted(extra, key=lambda entry: -entry[0]):
        planned.insert(place, (len(planned), fault))
    return planned
