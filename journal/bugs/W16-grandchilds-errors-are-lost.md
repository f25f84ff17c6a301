# W16: a grandchild's stderr went to the wrong file

**Status:** fixed

**Showed:** With `2>&1` at the root, a grandchild's stderr followed its parent's stdout, even to /dev/null. So did a saved copy of stdout.

**Cause:** Two streams meant "my parent's stdout" and "my parent's stderr", and were inherited by tasks that had another parent.

**Fix:** A stream names the depth of the ancestor whose descriptor it stands for, and only that ancestor routes it. A child's stderr no longer shares
its stdout's stream.

**Test:** `tests/programs/text/grandchilds_text_follows_its_own_descriptor.cc`, which fails at 04c87ab.

**Cost:** A task's transcript can name more streams; the rules' version covers that.
