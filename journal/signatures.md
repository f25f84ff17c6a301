# Telling short hexadecimal from words

**The problem.** One byte in seven has no digit when `%h` prints it. `got ab` and `got 3c` were two errors, each new on some nights ([W126](bugs/W126-morning-report-misjudges-errors.md)).
But `add` and `dec`, `fe` and `be`, and channels `A` and `D` are hexadecimal too, and merging those hides a new error, which is worse.

| Option | Why not |
|---|---|
| Every such word is a number | It merges all of those |
| All but a dictionary's | `be` is both, and no dictionary has a design's names |
| Any after `=`, as before | It merged `op=add` and `op=dec` |
| Only after words such as `got` | It misses `lane ab` |

**Chosen.** Evidence: the word is a number if another error that is being compared is the same but for a sure number in that place. Whole bytes after a word that announces a value need none.
With all 4,096 values in each of three forms, that gives one group a form. The other options were judged by examples, and not built.

**What it gives up.** A signature depends on its company. A lone failure whose unannounced value has no digit on two nights running is called new: about 2% of nights, for one random byte.
