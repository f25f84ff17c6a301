# L193: an abort did not wait for the holders of shown text, if no task was in a pack

**Status:** open

**Found by:** an independent tester who checked a record of clients' requests

**Showed:** `tine logs` had shown 601 lines, which only the lead had, since the other disks were full. The lead was killed, and the run cancelled. It had no text, and its reason was just "cancelled".

**Cause:** A new lead waited for the holders of the saved progress, and said that it lacked it, only if that named packed tasks.

**Fix:** A lead that takes a run over to abort it waits for them in any case, as long as for saved tasks. If the progress was never read, the reason says so.
A lead that goes on with the run does not wait for mere text, which it makes again. If the run is aborted before that is done, the reason says that some may be missing.

**Test:** `tests/durability/test_aborts_beside_absent_nodes.py::test_an_abort_waits_for_the_holders_of_shown_text`.

**Cost:** Such an abort waits up to 4 minutes for nodes that are down, or after a `--timeout` until they are back or removed.

**Still open:** A tester of the fix took the three holders of a run's progress down for 10 s, and cancelled once a new lead had begun. No child had files. Of 6 lines and 4 verdicts that had been shown, one of each was kept, even if the holders were back before the cancel.
A lead that goes on gives up on such progress after 5 s, and its first save replaces it with a shorter one. Only that lead remembers that text may be missing, so after a further lead the reason does not say so. Nor does it forget, once all is made again.
`test_shown_text_outlasts_a_cancel_after_a_new_lead_has_begun_without_it`, in the same file, is expected to fail. It is not strict, since the root may get as far again.

**Tried:** Nothing was built, for lack of time. To wait 45 s, as for saved tasks, would only narrow the gap, and hold up runs that need nothing from those nodes. The entry must name the old progress until the new one has overtaken it, which takes a new field.

**Breaks:** P83, P97.

**Known issue:** If all three nodes that have a run's saved progress are down when a new lead takes it over, and it is aborted before it has come as far again, text and verdicts that had been shown can be lost. Its reason does not always say so.
