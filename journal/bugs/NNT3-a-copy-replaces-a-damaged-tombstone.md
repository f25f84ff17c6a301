# NNT3: a copy replaced a tombstone that had one wrong bit

**Status:** fixed

**Showed:** in seed 80013520 of `unclean`, at c25de5c. A run was purged, and a power cut gave one holder its copy back. One member of etcd served the tombstone with a flipped bit. The holder put the run back in the bin.

**Cause:** the holder read the entry twice: to correct it, and then to see whether it was still damaged. The first read came from a sound member, so there was nothing to correct. The second came from the other.

**Fix:** a copy replaces a damaged entry only if the attempt to correct it found it damaged too, and could not. Otherwise the holder looks again.

**Test:** `Recovery.AHolderThatMissedAPurgeDoesNotOverwriteATombstoneWithOneWrongBit`, which fails without the fix.

**Cost:** an entry that only some members serve damaged may take another round to mend.
