# K16: two eras could have one number

**Status:** partly fixed

**Showed:** in the simulator, with a clock that was behind: an accepted run was not put back.

**Cause:** an era was known by its number alone.

**Fix:** each has a nonce of 64 bits too, which nodes remember. One that finds another under the same number opens a new era.

**Test:** `EraStoreTest.AnotherEraOfTheSameNumberIsNotTakenForTheOneThatWasForgotten` in `src/etcd`, which fails at 04c87ab. What is left is too rare for a test.

**Cost:** the era's key and file are in format 2.

**Known issue:** After etcd has gone back, a forgotten era can still be taken for the present one, once in 4,096, if clocks are behind and every node that saw it crashed within seconds of its start. Two lives of a node that register at one revision are confused once in 8 million. Keep the hosts' clocks right.
