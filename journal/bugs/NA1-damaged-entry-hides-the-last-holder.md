# NA1: a damaged entry hid a run from `replace` and `remove`, which removed its last holder

**Status:** fixed

**Showed:** on a site's etcd, a run's entry was damaged, two holders lost their vaults, and the third was merely down. `replace` removed it, and said that its data could be deleted.

**Cause:** `ListDespiteDamage` left a run out once every active node said that it had none. The node that was being drained is not active.

**Fix:** the nodes that are about to be removed must say so too. Until then the command waits, and names `remove --force`.

**Test:** `tests/one_answer/test_histories.py::test_replace_spares_the_last_holder_of_a_run_whose_entry_is_damaged`, which fails at 29c6648.

**Cost:** while an entry is damaged and no holder has the run, removing a node that is down takes `--force`, and `drain` of it does not end. A tombstone with one wrong byte is [mended](K63-undone-by-etcd.md); with more, that lasts.

A wrong byte in the prefix of a run's key cannot hide the run from this count. A member that runs still finds the entry, as a damaged one. One that restarts is proved by every node, so the holder must be heard
(`test_a_key_that_is_wrong_in_its_prefix_hides_no_run_from_remove`, which passes at cb8a028 too). That search found [NF4](NF4-wrong-key-shows-the-version-before.md).
