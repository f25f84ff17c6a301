# NNJ1: a blank node completed the founding of an etcd that the others had left

**Status:** fixed

**Showed:** by reading, and then on real nodes. Three of four nodes began on a site's etcd, and all four then moved to another. The fourth was set up again with an empty disk and the old endpoints, while the rest were down. After `recover` and `add` it took a job, of which the rest could not know.

**Cause:** it came with a later change to [NF3](NF3-blank-nodes-on-an-etcd-that-was-left.md)'s fix. Any node that a first census had not heard took that etcd for its home, with no proof. As the last to be heard, it also had the census name that home, on the word of nodes that had left since.

**Fix:** on a site's etcd, a first census hears its last node only once that has a proof, which shows that all still use this etcd. The proof is read before the census too, since `recover` gives one a moment before the node knows of the new era.

**Test:** `tests/one_answer/test_histories.py::test_a_blank_node_takes_no_job_on_an_etcd_that_the_others_left_before_it_first_came`, which fails without the fix.

**Cost:** a new cluster on a site's etcd is ready a little later: up to a quarter of a second, or 3 ms for each node if that is more. Not timed. If an earlier node has been stopped meanwhile, `ls` names the last one, and `cluster status` the one that is missing.
