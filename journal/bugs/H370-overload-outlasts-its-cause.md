# H370: a short overload outlasted its cause

**Status:** fixed

**Found by:** an independent tester of clusters under stress, at 0.6.0.

**Showed:** 128 nodes were confined to a fifth of their cores for 40 s. Once they had them back, no job ended for 20 to over 90 s, and they opened over 2,000 connections a second. A list of 20,000 tiny tests opened 30,000.

**Cause:** each reaction to slowness added work. A timeout closed its connection, to etcd or to a peer; each late request was probed over a new one; and a lost lease moved leads, stewards and copies at once.

**Fix:** a node stretches all its timeouts by its own strain, keeps connections whose other host acknowledges them, and waits before it does without many nodes at once. See [the design](../overload.md).

**Test:** `src/cluster/node/overload_test.cc`, `src/cluster/health/strain_test.cc` and `src/cluster/etcd/gateway_test.cc`.

**Cost:** a strained node is up to 16 times slower to notice a silent one. If over a tenth of the nodes fall silent together, repair starts two leases later.
