# K32: credentials never expire

**Status:** dismissed

**Showed:** by reading: one user cannot be shut out alone.

**Cause:** there was no list of revoked users, and there is no renewal. Users can [now be revoked](../../docs/users.md).

**Fix:** none. No document promises either, and both would be features. A removed node is now [refused](S8-removed-node-still-uses-etcd.md), and the way to replace every credential
[no longer splits a cluster](L9-new-credentials-split-a-cluster.md). [operations.md](../../docs/operations.md#credentials) has the steps.

**Test:** those of S8 and L9.

**Cost:** none.
