# NNZ3: a member that a copy constructor logged was merged from a closure

**Status:** partly fixed

**Found by:** a tester of NNK3's fix

**Showed:** A captured object's copy constructor printed a member, added 1 to it, or sized a buffer by it. One child changed that member, and the parent's destructor saw the child's value. The job was `ok`. Rule 3 says that a closure is never merged, and so it was at e3333e2.

**Cause:** [NNK3](NNK3-closed-capture-closed-again.md)'s fix took a member for a counted handle if a copy did anything with it but copy it. Its first repair still guessed so of whatever the compiler could not follow.

**Fix:** There are three answers now, not two ([closures.md](../closures.md#handles)). A member is a counted handle only if the copy is seen to raise a count that it picks, and the destructor to lower one. It is plain if the copy is seen to do nothing of the kind. Otherwise a child's change to it fails the parent, with the remedy.
Each file exports what its functions do with the numbers that they are given, so the value is followed through getters and three other files (`compiler/pass/number_uses.h`).

What is left of it is an error, and no longer a wrong value; [NOC1](NOC1-a-free-merged-a-closure.md) and [NOM1](NOM1-a-count-by-a-flag-failed-its-parent.md) are other ways for a closure to be merged. A prebuilt `Log(number)` and `Retain(number)` differ only in their machine code, and `names.push_back(number)` may be a log or a list of owners. To merge was tried, and is this bug. Not to merge was tried, and is NNK3.

**Test:** `tests/programs/fork/closure_whose_copy_only_reads_a_member_is_not_merged.cc` fails without the first repair. `closure_whose_copy_counts_nothing_is_not_merged.cc`, `closure_whose_copy_may_count_a_member_fails.cc`, and in `tests/semantics/test_open_holes.py`, `test_a_member_that_a_copy_logs_by_another_files_function_is_not_merged`, `test_a_copy_is_followed_through_two_other_files` and `test_what_a_prebuilt_function_does_for_a_copy_is_not_guessed` fail at 17e3f3b.
`closure_does_not_drop_a_count_that_is_kept_by_key.cc` and `closure_does_not_drop_a_count_however_it_is_written.cc` hold it to real counts. The second fails at 17e3f3b, which missed a member that is given by reference. `tests/semantics/test_open_holes.py::test_a_child_may_change_a_member_that_a_copy_logs_by_a_prebuilt_function` is expected to fail.

**Cost:** A real count that is kept by prebuilt code, through a function pointer or as the members of a set, and that one child drops, now fails the parent. At 17e3f3b the guess was right for it. An object file has a table of 8 bytes or so for each integer argument of its external functions, which the link drops unless a closure needs it. A file of 4,000 functions that all pass their arguments to one another takes 3.9 s to compile at `-O0`, not 2.1. Objects that fork must be compiled again: old ones no longer link.

**Known issue:** If a closure cannot be copied, a captured class has no move constructor, and its copy constructor gives a member to prebuilt code, a function pointer or a container, or keeps statistics by it, then one child's change to that member fails the parent, even if it is only logged. Give the class a move constructor, or change a local copy.
