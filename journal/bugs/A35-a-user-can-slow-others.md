# A35: a hostile user or host can slow others down

**Status:** dismissed

**Found by:** an independent reader of the manual.

**Showed:** By reading only. Strangers can delay new connections, a user can keep a node busy with requests, and one with costly data on every node gets more than their share.

**Cause:** Nothing limits the rate of requests.

**Fix:** None. Each costs time, and no answer or secret. A limit on rates would be a feature. What shut others out was [S13](S13-strangers-fill-the-ports.md).

**Test:** The tests of strangers in `tests/bounds/test_greedy_requests.py` were run again, and pass. No new flood was tried, nor was the share.

**Cost:** none.
