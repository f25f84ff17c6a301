# B903: the page hides the test or the error that was sought

**Status:** fixed

**Found by:** an independent tester, who used Tine as a verification lead would.

**Showed:** A search gave other tests; a log opened away from its error; a cancelled list offered a command that was refused; and a page that was loaded at `#runs` in an outage never came back.

**Cause:** Only ten tests of a group, and the ends of eight logs, reached the page. A `Refresh` header does not reload an address that has a fragment.

**Fix:** A whole name is looked up by itself, the error's log is read around its line, and `tine dashboard` serves a page that reloads itself, in place of that header.

**Test:** `tests/commands/test_finding_things_on_the_page.py`.
