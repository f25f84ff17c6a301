# NND5: root kept its runs in a folder that another account had planted

**Status:** fixed

**Showed:** `nobody` made TINE_HOME and its vault in a folder that all may write. Root ran a job there, and `nobody` owned the way to its arguments and outputs.

**Cause:** S6's fix closes a folder to all but its owner. Only root may do that to another's folder, so only root went on.

**Fix:** A private folder is refused if it is another account's, and that account's part of the path begins in a folder that all may write.

**Test:** `tests/isolation/test_other_accounts.py::test_root_keeps_nothing_in_a_folder_that_another_account_has_planted`, which fails without it.

**Cost:** root cannot use a user's cluster or TINE_HOME that lies under /tmp. It must act as that user.
