# K36: any user could import a forged run under an id of their choice

**Status:** fixed

**Showed:** A run that the cluster had lost could be replaced by anybody's export.

**Cause:** An import's id was checked only by the client.

**Fix:** As S2. In a cluster that may have lost runs, only the administrator's import keeps an unknown id. An import onto an existing run must have its job and results, and only
brings back files by their hashes. The rest is dismissed: an export that is forged under a free id is its importer's own run, listed under their name, and `tine replay` finds
it out; an `http://` etcd is the site's choice, of which operations.md warns.

**Test:** `tests/isolation/test_chosen_ids.py::test_only_the_administrator_can_import_under_the_id_of_a_run_that_may_be_lost`, which fails at 04c87ab.

**Cost:** in such a cluster, a user's import gets a new id each time.
