# L181: `--junit` and `--result` deleted a program or an input

**Status:** fixed

**Found by:** an independent tester of the clients.

**Showed:** `tine run --junit $UNSET bench +cycles=5` deleted `bench`, and made no run. `tine run --input last=r.json --result r.json P` deleted `r.json`, and then could not find it.

**Cause:** whatever lay in a report's place was discarded before anything was checked. Only a command that the parser refused looked at the file first.

**Fix:** until the command has been checked, only what begins as a report does is discarded. A file that the command or its list names as part of the job is refused as a report's place, and stays.
An earlier report within a folder of inputs is still discarded first, and so is no input. So is one that is named only by a list which is bad, or comes through a pipe.

**Test:** `tests/commands/test_out_spares_the_users_files.py`: `test_a_report_that_the_job_is_made_from_stays` and `test_a_program_that_slipped_into_a_reports_place_stays`.

**Cost:** A file at that place which Tine does not know for its own report, such as one that a script has rewritten, now outlasts a command that is refused. Release 0.5.0 removed it. The list is parsed twice if a report's place is taken. Not measured.
