# NRI1: a long recovery was aborted, because what it remade twice filled the disk

**Status:** fixed

**Found by:** CI, in `test_a_node_can_be_lost_after_many_rounds[children-4]`. It then failed once in 36 runs on a busy host.

**Showed:** After 6,500 attempts at 1,265 tasks: "running task 0.103 again does not bring back its data".

**Cause:** A node stops remakes that wait, and starts them again in their turn: 395 of 890 on one node. What such an attempt had made was never retired, and its successor made it a second time. The cache
keeps for good what is made twice, since that may be for two purposes. Those blobs grew from 64 to 219 MiB of 370 in six seconds. In the end each remade blob was dropped before its reader came.

**Fix:** The cache counts makings, and a remake takes its own back when it ends, with an answer or without. A blob that is remade again also goes to the back of the queue.

**Test:** `CacheDeathTest.WhatIsRemadeTwiceDoesNotFillTheDisk`, and the test above, which is unchanged.
