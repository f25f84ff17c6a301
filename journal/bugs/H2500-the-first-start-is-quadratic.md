# H2500: the first start of a large cluster is quadratic

**Status:** open

**Found by:** [a run of 1,000 nodes on separate machines](../farm-again.md#1000-nodes).

**Showed:** The start took over a minute, and 550,000 transactions of etcd. A job that was submitted at 10 s was refused, with advice to start or remove four members that were up.
In the simulator, one start each of 16, 64 and 192 nodes lost 5, 400 and 4,030 writes of the census, where 24, 72 and 200 succeeded.

**Cause:** The census is one key. In `CensusTable::Update`, each node reads it, changes it and writes it back if nobody else has, and tries again at once if somebody has.

**Fix:** None yet. A key for each node, or a random pause after a lost write, should mend it. Neither was tried.

**Test:** `tests/progress/test_large_clusters.py::test_a_first_start_costs_etcd_little_for_each_node` is expected to fail. It allows a simulated start 45 transactions for each node.
On 192 nodes, 12 seeds took 60 to 63. On 16 nodes, 100 seeds took 16 to 33. It does not test the refusal.

**Breaks:** P65.

**Known issue:** A new cluster of 1,000 nodes takes over a minute to start, and may meanwhile refuse a job with advice to remove healthy nodes; keep them, and wait until `tine cluster status` shows none as `not ready`.
