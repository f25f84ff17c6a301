# A4: files that have expired cannot always be made again

**Status:** a limit

**Found by:** seeds 13004 and 13006 of the outside recorder.

**Showed:** With `--files-days`, the one holder that was up gave a run's result, but not its expired files.

**Cause:** They are made again from the program, the inputs and the log. Runs share programs and inputs, so those are placed by their hashes, on holders of their own.

**Fix:** The result now [names those holders](NSJ1-one-holder-lacks-a-runs-other-packs.md), and the files need no longer [fit on the client's host together](H124-expired-files-must-all-fit.md).
To keep the inputs with every run would copy a night's 200 GB to every node, which is the room that the setting is meant to free.

**Test:** `tests/durability/test_expired_files.py::test_one_surviving_holder_gives_expired_files`, which was expected to fail.

**Cost:** none.

**Limits:** P39, P102.

**Why it is a limit:** The administrator let those files go, and the command names what it lacks. It is in [limits.md](../../docs/limits.md#what-tine-cannot-rule-out). `tests/durability/test_expired_files.py::test_expired_files_need_a_holder_of_the_program` asserts what happens, in place of the test that was expected to fail.
