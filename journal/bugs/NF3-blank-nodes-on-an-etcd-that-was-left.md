# NF3: blank nodes took jobs on an etcd that the cluster had left

**Status:** fixed

**Showed:** by reading, and then on real nodes. The cluster moved to another etcd of the site's. Three nodes were set up again with the old endpoints while the rest were down. After `recover` they took jobs, which the rest would have denied.

**Cause:** the old etcd still named itself as the home, and only a node that has been elsewhere strikes that out ([NY2](NY2-moving-back-to-an-etcd.md)). A blank node had been nowhere.

**Fix:** a node takes an etcd for the cluster's home only if it has itself known all nodes to use it, or has founded the cluster on it (see [NNJ1](NNJ1-a-late-founder-on-an-etcd-that-was-left.md)).

**Test:** `tests/one_answer/test_histories.py::test_blank_nodes_take_no_job_on_an_etcd_that_the_others_have_left`, which fails at cb8a028.

**Cost:** after a site's etcd has gone back, a blank node takes no submission until every node has been heard. The others do.
