# NOM4: a torn stream from `fopencookie` skipped data, if a child had made it or kept only its cookie

**Status:** fixed

**Found by:** a tester of NNR3's fix.

**Showed:** The parent's next byte was 8 KiB further on, and the job was `ok`. It is so at 17e3f3b too.

**Cause:** [NNR3](NNR3-stream-from-fopencookie-is-torn.md)'s note of a tear was private to the task that made the stream, though that task's join brings the whole stream. And a child under `only(...)` noted nothing.

**Fix:** A child that made the stream puts the note in it. One under `only(...)` notes a change to a byte of the cookie that it keeps, and passes on its children's notes if it keeps part of the cookie ([NOM10](NOM10-a-kept-member-of-a-cookie.md)). The next refill then fails, as in NNR3, which has the cases that are left.

**Test:** `tests/semantics/test_torn_readers.py::test_a_torn_cookie_stream_fails_however_its_cookie_comes_back`.

**Cost:** NNR3's comparison, also under an `only(...)` that names part of the cookie.
