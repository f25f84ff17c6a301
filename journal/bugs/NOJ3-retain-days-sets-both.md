# NOJ3: `cluster retain --days` alone sets `--not-ok-days` too

**Status:** fixed

**Found by:** a tester of the clients

**Showed:** After `--days 7 --not-ok-days 90`, `--days 14` kept every run for 14 days.

**Cause:** It was meant, and was first dismissed with a sentence in the manual.

**Fix:** Each flag changes only the time that it names, and `--not-ok-days` can be given alone.

**Test:** `test_each_flag_of_retain_changes_only_its_own_time`, in `tests/durability/test_retention.py`.

**Cost:** On a new cluster, `--days` alone keeps failed runs for ever.
