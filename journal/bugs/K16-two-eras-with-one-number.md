# K16: two eras could have one number

**Status:** fixed

**Showed:** in the simulator, with a clock that was behind: an accepted run was not put back.

**Cause:** an era was known by its number alone.

**Fix:** each has a nonce of 64 bits too, which nodes remember. One that finds another under the same number opens a new era.

Two things were left to chance: a node saved the era only every few seconds, and two lives of a node at one revision were told apart by 23 bits. Both numbers are packed into stored words, so we did not widen them. Instead, before a node is first credited with a copy in an era, it saves that era, and finds its registration in etcd. So every holder of a run remembers its era's nonce, and any later life of a holder has a later revision.

**Test:** `EraStoreTest.AnotherEraOfTheSameNumberIsNotTakenForTheOneThatWasForgotten` in `src/cluster/etcd`, which fails at 04c87ab. `Recovery.AHolderRemembersTheEraOfARunThroughAPowerCut` and `NoCopyIsCreditedToARegistrationThatEtcdHasForgotten` in `src/cluster/node`, which fail at cb8a028.

**Cost:** the era's key and file are in format 2. A node's first copy after it registers, or in a new era, takes two reads of etcd, and is refused if etcd is out of its reach.
