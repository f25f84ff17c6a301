# S3202: a kept diagnosis shows hidden runs, and an export of one test has the other tests' files

**Status:** fixed

**Found by:** an independent tester of the operator's tools.

**Showed:** `tine ls` gave a user the ids, labels, arguments and files' names of runs that he could not read, from a colleague's diagnosis. `export --task` of a command, or of a bench with a step, had every other test's `files`.

**Cause:** A diagnosis went to every reader of the failed run. The export kept the image of the list's folder, which has all the tests' files.

**Fix:** A diagnosis lists the owners and groups of the runs that it tells of, and a node shows it only to its author and to a reader of them all. Storing only what every reader may see was weighed, but an owner would then lose her own cause ([L3006](L3006-diagnoses-are-lost.md)).
In an export of one test, each file that only other tests name is zeros in every image. The test is then run on those images, and must do as it did.

**Test:** `test_each_reader_is_shown_what_a_model_of_their_rights_allows` in `tests/isolation/test_kept_diagnoses.py`, and `tests/linux_commands/test_export_of_one_test.py`.

**Cost:** A diagnosis that 0.7.0 kept does not say whose runs it tells of, so only its author and the administrator now see it. A node of 0.7.0 still shows all. A test that reads another test's file from the list's folder cannot be exported alone.
