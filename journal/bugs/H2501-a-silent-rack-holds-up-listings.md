# H2501: a silent rack holds up listings for two minutes

**Status:** fixed

**Found by:** [a run of 1,000 nodes on separate machines](../farm-again.md#1000-nodes), with 2,000 jobs and 200 people polling.

**Showed:** A rack fell silent, with 200 nodes and two of etcd's seven members. Of the 65 listings that began in the next ten seconds, 54 failed, most of them by the benchmark's limit of 120 s.
After 140 s, the median `tine ls` took under 5 s again, with no command. Jobs went on ending meanwhile, and nothing was lost.

**Cause:** Several, which fed each other. Each `ls` visited every run whose lead was silent. The brake kept the rack's nodes as leads for three leases. Hundreds of nodes complained at once, each complaint went to every node,
and each node weighed them in quadratic time, and blamed the healthy nodes that had complained most. Clients of etcd came round to its silent members again and again, and listed their watches afresh each time.

**Fix:** See [the control of 1,000 nodes](../control-at-scale.md), which has each change and every run. Listings were whole and prompt again 35 s after a rack was cut off, and 30 s after its processes were stopped, in one run each.
In a third run another machine began to lose connections too, and listings stayed partial. A deputy is now asked as well, which has not been tried against such a machine.

**Test:** `test_a_listing_visits_none_of_the_many_runs_whose_leads_are_silent` in `tests/progress/test_large_clusters.py`, and `Overload.ARackThatFallsSilentIsDoneWithoutAfterOneLeaseAndNobodyElseIsBlamed` in `src/cluster/node`.
The parts have unit tests in `src/cluster/health` and `src/cluster/etcd`. That silent members stay last, and that a steward doubts a silent lead, were seen only on separate machines.

**Cost:** While more than eight runs' leads do not answer, `ls` shows those runs as `verdicts unknown` rather than wait. On 1,000 nodes a complaint is written some 7 s later than it was; below 64 nodes, as soon as before.
