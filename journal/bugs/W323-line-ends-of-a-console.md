# W323: a console's LF CR hid a line from an anchored `fail`

**Status:** fixed

**Found by:** a trial as a new user.

**Showed:** firmware that ends its lines with LF CR printed `FAILED: dma`, and passed under `fail = '^FAILED'`. CR CR LF hid a line from `$` likewise.

**Cause:** only one carriage return was dropped, and only before a newline.

**Fix:** from rules 15, a carriage return ends a line wherever it is. Lines are still numbered by their newlines, as an editor does.

**Test:** `LineSearch.EveryKindOfLineEndGivesWhatANewlineDoes`, and `tests/commands/test_pass_patterns.py`.

**Cost:** an expression that needs `\r` can no longer match, and is refused.
