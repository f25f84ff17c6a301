# NZ4: an import could still end `ls` for everybody

**Status:** fixed

**Showed:** An import that blamed a task nested 100,000 deep was accepted. That is 400 KB in every list of runs, so 340 would pass the 128 MiB of a reply, as S12's names did.

**Cause:** An import's gist is its client's word, and only its reason was bounded.

**Fix:** The task may be no deeper than forks can nest.

**Test:** `tests/isolation/test_chosen_ids.py::test_an_import_cannot_lengthen_the_list_of_runs_by_the_task_that_it_blames`, which fails without it.

**Cost:** none.
