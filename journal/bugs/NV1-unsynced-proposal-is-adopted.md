# NV1: a restarted node spoke for a manifest that it had never synced

**Status:** fixed

**Showed:** In the simulator a node died in the middle of a sync. Its next life found the proposal in the page cache and had etcd record it. A power cut then took it away, and the run was given up.

**Cause:** Recovery reads the log through the page cache, and nothing synced it.

**Fix:** A node syncs the log that it finds, before anything reads its vault.

**Test:** `VaultDamage.ANodeSyncsTheLogThatItFindsBeforeItSpeaksForIt`.

**Cost:** two syncs at each start.
