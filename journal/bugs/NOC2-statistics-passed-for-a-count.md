# NOC2: statistics by kind passed for a count of references

**Status:** fixed

**Found by:** a tester of NNZ3's fix

**Showed:** A copy constructor did `made[kind] += size`, and the destructor `gone[kind] += size`. One child's change to `kind` was merged, in silence, as at 17e3f3b. Two children's failed the parent, which was new.

**Cause:** [NNZ3](NNZ3-a-logged-member-was-merged.md)'s fix took any amount that is no constant to count both ways, for the sake of `Count(number, -1)`.

**Fix:** Such an addition lowers a count only if the number was passed along with a negative ([NOM1](NOM1-a-count-by-a-flag-failed-its-parent.md)). So two children may change `kind`. One alone gets NNZ3's error, since `++acquired[slot]` and `++released[slot]` look the same.

**Test:** That code has since gone, with the rule that needed it ([closures.md](../closures.md)). The `statistics` case of `tests/programs/fork/closure_is_destroyed_as_a_child_left_it.cc` holds the new rule.

**Cost:** A count that is lowered by a variable which happens to be negative is in doubt.
