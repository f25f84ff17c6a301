# NNP1: without etcd, each blob waits anew for a holder that is silent

**Status:** fixed

**Showed:** In looking for siblings of [NNI4](NNI4-an-export-crawls-amid-a-partition.md). With etcd away and two nodes of five paused, `export` of a run with 700 inputs took 59 s. With etcd it took 2 s, and now it takes 5 s without. The time grows with the run, which breaks P68.

**Cause:** `RemoteBlobs` went round the holders from the last that had a blob, the silent ones included. Without etcd, nothing marks those as failed.

**Fix:** A holder that has not answered is asked last, until it gives a blob.

**Test:** `RecordedRunTest.IsNotAskedOfASilentHolderAgainForEachBlob`.

**Cost:** none.
