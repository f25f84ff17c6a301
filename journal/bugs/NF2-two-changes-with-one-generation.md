# NF2: two changes of the cluster could have one generation

**Status:** partly fixed

**Found by:** reading, and then a tester on real nodes.

**Showed:** a command failed after its write to etcd, and one node saved the change. etcd went back, and another change was made. That node kept the first for good.
If the forgotten history had more changes, it replaced the later one on every node: a run expired 30 days early, and a node that had been added was dropped.

**Cause:** the next generation came from etcd and the administrator's folder, and neither knew of the first change. So the configuration had two histories, and the longer won.

**Fix:** there are three parts.

- The folder has a mark, `unfinished-change`, from before a change is sent until the folder has it. A command that finds the mark first uses that generation up. Two copies of the folder do not share the mark.
- `retain` also stores what it asked for as a *setting* (`catalog/settings.h`), which every node keeps and puts back in the census. Settings are ordered by era, and not by generation. No run expires or is purged sooner than that says, or than etcd's own configuration does.
- A node that finds another configuration of its own generation in etcd, or a later one that lacks some of its nodes, writes the next: with the nodes of both, and the longer retention (`MergeHistories`).

Removals are not merged. A forgotten one would take effect at once, on nodes that the later history has given copies to; an undone one loses nothing.
No merge is possible if both histories have given one id to different hosts: both have a credential for it.

**Test:** these fail at 17e3f3b: `tests/one_answer/test_histories.py::test_a_change_that_etcd_forgot_does_not_keep_a_node_from_the_next[another]` and `test_a_change_outlasts_more_changes_that_etcd_forgot[add]`; and
`tests/durability/test_wrong_clocks.py::test_the_retention_that_was_last_asked_for_outlasts_a_configuration_of_another_history`.
The case `[same]` fails at cb8a028, and `test_nodes_that_keep_a_shorter_retention_which_etcd_forgot_expire_no_run` at e3333e2. The case `[remove]` is expected to fail.

**Cost:** one more synced file for each change, and one more generation after one that failed. Four reads of etcd by a sweep that finds a run due. `retain` has a new request, which nodes of an earlier release refuse, and waits for every live node.

**Known issue:** If etcd goes back to before a change of the cluster, no node that is up knows of that change, and the next is made from a second copy of the administrator's folder, then a `drain`, `resume` or `remove` from either copy may be undone when the other's nodes return. If both copies have added nodes, two hosts may have one id. Make all changes from one folder, or check `tine cluster status` and repeat the command.
