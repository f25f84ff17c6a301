# S460: a revoked user's excerpt went on running

**Status:** fixed

**Found by:** the author of [S112](S112-a-revoked-users-jobs-go-on.md)'s fix, by reading.

**Showed:** Alice's `peek` had the cluster run her job again. `revoke` shut her out, and did not cancel that.

**Cause:** `revoke` cancels what a listing gives, and listings leave out excerpts.

**Fix:** When the administrator lists all of one user's runs, that user's excerpts that are still going are among them. `revoke` asks for that listing. No message has changed, but a node of 0.6.0 still leaves them out.

**Test:** `tests/isolation/test_revoked_excerpts.py`, which fails without the fix.

**Cost:** `revoke` lists the runs once for each user that it names. The administrator's `ls --user U --since all` shows such an excerpt too.
