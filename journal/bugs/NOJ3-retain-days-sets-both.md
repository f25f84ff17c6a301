# NOJ3: `cluster retain --days` alone sets `--not-ok-days` too

**Status:** dismissed

**Found by:** a tester of the clients

**Showed:** After `--days 7 --not-ok-days 90`, `--days 14` keeps every run for 14 days.

**Cause:** It is meant: the help gives `--not-ok-days` for when "that is to differ", and no document promises otherwise. The command prints both times, and a run that expires waits in the bin.

**Fix:** None. operations.md now says it outright.

**Test:** `tests/administration/test_cluster_changes.py` relies on it.

**Cost:** None.
