# NF4: a wrong key in a lone member showed the version before the last

**Status:** fixed

**Showed:** while looking for a way to hide a run from `remove`. A lone member restarted with one wrong byte in the key of a run's last write, and a removed run came back. A repair could have been undone in the same way.

**Cause:** etcd stores the key with each version, so it showed the one before. The stray was ignored, since the run had a sound entry.

**Fix:** that of [K64](K64-wrong-key-in-a-lone-member.md): a holder whose copy is later than etcd's seeks the stray. So does a node whose listing has a stray that is later than the sound entry.

**Test:** `tests/one_answer/test_wrong_bytes_in_etcd.py::test_a_lone_member_that_restarts_with_the_key_of_a_removal_flipped_does_not_undo_it`, which fails at cb8a028.

**Cost:** see K64.
