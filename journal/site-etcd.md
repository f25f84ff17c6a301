# An etcd that the site already runs

**The problem.** A site that already looks after an etcd, with backups and monitoring, should not have to trust five more members
inside Tine's nodes. But Tine had come to rely on starting etcd with its own flags and certificates.

| What it relied on | With a site's |
|---|---|
| 1,024 operations in a transaction | The default is 128, and a batch of 128 runs took 256. Batches are now 60 runs everywhere, and the store that stands in for etcd in tests enforces the limit |
| A word on each quiet watch every 4 s | The default is 10 minutes, so every node would have dropped its member every 12 s. A watch now waits, and leaves it to the lease's renewals to notice a failure |
| Certificates that name nodes | A second, small stream: plain TCP, or TLS that checks the host's name |
| The members' nodes keep the roster | Eight active nodes do, evenly spread. Were it every node, each registration would go to all |
| An audit that rebuilds a damaged member | It is still outvoted, and named in the log |

These were found by reading the flags that we pass, and not by failures.

**Two clusters with one prefix** would each take the other's `n0` for its own. An owner's key, claimed at the first start, could
refuse the second; but then a node could not use etcd until it had checked, and a restored backup could lose the claim. A random
folder below the given prefix makes the mistake impossible, with no mechanism.

**The endpoints are not in etcd**, unlike the rest of the configuration. If they were, a node would go back to the old ones just when the site had
moved its etcd.
