# NNZ3: a member that a copy constructor logged was merged from a closure

**Status:** partly fixed

**Showed:** A captured object's copy constructor printed a member, added 1 to it, or sized a buffer by it. One child changed that member, and the parent's destructor saw the child's value. The job was `ok`. Rule 3 says that a closure is never merged, and so it was at e3333e2.

**Cause:** [NNK3](NNK3-closed-capture-closed-again.md)'s fix took a member for a counted handle if a copy did anything with it but copy it.

**Fix:** It is one only if it may pick what is written, as in `++counts[number]`, or goes to code that the compiler cannot see, but for that which prints or allocates. The value is followed through locals and the file's own functions.

In another file, `Log(number)` and `Retain(number)` look alike. To take both for logging would drop a count twice, as at e3333e2.

**Test:** `tests/programs/fork/closure_whose_copy_only_reads_a_member_is_not_merged.cc`, which fails without the fix. `closure_does_not_drop_a_count_that_is_kept_by_key.cc` holds it to real counts, which our first version missed. `tests/test_open_holes.py::test_a_member_that_a_copy_logs_by_another_files_function_is_not_merged` is expected to fail.

**Cost:** A member that a copy only tests or adds to a total is no handle, as at e3333e2.

**Known issue:** If a closure cannot be copied, a captured class has no move constructor, and its copy constructor gives a member to a function of another file or gets it from a getter, then one child's change to that object is seen by the parent's destructor. Give the class a move constructor, or change a local copy.
