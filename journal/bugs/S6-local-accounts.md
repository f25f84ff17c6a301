# S6: any local account read a vault, and could keep a node from starting

**Status:** fixed

**Showed:** `nobody` read inputs, arguments and outputs from a node and from TINE_HOME, and held the lock on a data folder.

**Cause:** Folders were made with the usual mode, and the locks were on them.

**Fix:** A data folder, a vault, TINE_HOME's `scratch` and a local cluster's `nodes` are made private, and are closed again at each start. Every lock is on one of those.

**Test:** `tests/isolation/test_other_accounts.py`, which fails at 04c87ab.

**Cost:** accounts cannot share a TINE_HOME. A node refuses a data folder that it cannot close, or that all accounts use, like /tmp.
