# A27: a live file was read with bytes that it no longer had

**Status:** fixed

**Found by:** an independent tester of the core. [A reader](../attacks.md) had suspected it.

**Showed:** a job polled a `--live` file that only counted up. The node that its client talked to was paused and continued. The job printed 1 2 3 2, and was `ok`.

**Cause:** the paused node passed on the client's old answer, and the lead matched answers to questions only by name, offset and size.

**Fix:** the lead numbers its questions, and says in its news how many it has had. The client repeats that with its answers. An answer serves only that lead's questions up to that number, so the file
was read after the task asked.

**Test:** `AudienceTest.AnAnswerThatComesAgainDoesNotServeALaterRead`.

**Cost:** an added field in two messages. Tasks that ask for the same bytes a moment apart may need a round trip each. The client and the nodes must all have the fix.
