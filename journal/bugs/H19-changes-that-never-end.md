# H19: `replace`, `up`, `remove` and `drain` never succeeded after an interruption or a loss

**Status:** partly fixed

**Found by:** testers of changes of the cluster.

**Showed:** `replace` after `recover`; `up` after an interrupted `add`; `remove` of a node that died as it got the second seat; and `drain` after `resume`.

**Cause:** Each waited for something that waited for it: for a census that needed the removal; for members that needed the other nodes; for a vote from a seat that was never taken; and for an active node to be idle.

**Fix:** `replace` of a node that the census waits for ends, with 4, and names `remove --force`. At first it removed the node, which could lose a run ([NJ1](NJ1-replace-beside-old-disks.md)); that was undone. `up` starts every node once the members are ready or say that they wait, and follows a later configuration that they know of. An untaken second seat is dropped, and its node is removed before etcd grows again. Every wait reads the configuration again, and ends if its node was resumed or removed; so `remove --force` no longer removes a resumed node.

No fix is possible for the rest. Two disks may be old without knowing it, so the nodes that are up hold the same bytes whether or not the absent one has the last copy of a run. To remove it would lose that run, and to let `ls` go on without it would deny the run. Only the administrator knows that the node is gone, and `--force` is how to say so.
It was tried: NJ1 is what came of it. `test_replace_after_recover_spares_the_last_holder_beside_two_old_disks` demands that `replace` does not remove such a node.

**Test:** `tests/administration/test_overlapping_changes.py::test_a_node_that_is_gone_is_replaced_after_recover` is expected to fail, and `test_replace_after_recover_ends_and_names_a_way_on_that_works` shows what it does. Also `test_up_starts_a_cluster_whose_add_was_interrupted`, `test_up_starts_the_nodes_that_an_interrupted_add_did_not_note_in_the_folder`, `test_a_node_that_dies_as_it_is_given_the_second_seat_is_removed` and `test_a_waiting_removal_ends_when_its_node_is_resumed`, which fail at 04c87ab.

**Cost:** none.

**Breaks:** P72.

**Known issue:** After `cluster recover`, `replace` refuses a node that has stayed down, since it may have a run's last copy; start it, or use `remove --force` and then `add`.

**In full:** After `tine cluster recover`, `replace` of a node that has stayed down exits with 4, since that node may have the last copy of a run. Start it, or use `tine cluster remove --force` and then `add`.
