# W220: a test passed because `logs` or `fail` could not mean what it seemed to

**Status:** fixed

**Found by:** an independent tester of the clients.

**Showed:** with `logs = ["**/*.log"]`, a test passed that had `%Error` in `b.log` or `logs/x/b.log`. With `fail = "\bERROR\b"`, or a `fail` in a string of several lines, every test passed.

**Cause:** `**` was two stars, neither of which matches a slash. TOML makes `\b` a backspace, and keeps a long string's last newline, which no line has.

**Fix:** the list is refused if one of `logs` has `**` before its end, or if `pass` or `fail` has a backspace or asks for a newline. A newline that is optional, in a set, or an alternative by itself is taken.
Giving `**` its meaning would have left programs of earlier rules as they were.

**Test:** `tests/commands/test_list_files.py`: six of `MISTAKES`. `test_patterns_and_logs_that_only_look_like_mistakes_are_taken` has their sound neighbours.

**Cost:** a list that has one of these must be changed, even if its logs were all one folder deep.
