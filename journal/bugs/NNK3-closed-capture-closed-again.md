# NNK3: a captured handle that a child closed is closed again

**Status:** partly fixed

**Showed:** One child of a `parallel_for` called a captured handle's `reset()`, assigned another to it, or gave the `variant` that held it another type. The parent's closure closed the old handle again, and the job was `ok`. It is so at cb8a028 too.

**Cause:** The parent took a child's closure only if a pointer in it changed, the child freed something, or a capture was moved from or released ([W19](W19-writes-lost-in-silence.md)). None of these is.

**Fix:** A member is a handle if the closure's move resets it and its destructor may read it. The parent destroys it as the child that changed it left it, however that child did so. If two change one and either leaves it empty, the parent fails, unless empty is zero. Failing then was tried, and failed ordinary programs ([NNR5](NNR5-a-count-was-taken-for-a-handle.md)). A class that is copied instead of moved has a handle in each member by which its copy constructor may pick a count of references ([NNZ3](NNZ3-a-logged-member-was-merged.md)), in whichever file that is. See [closures.md](../closures.md#handles).

A handle that was empty at the fork shows nothing when it is moved. What a child puts in it is never merged, as rule 3 says, and so is never closed.

**Test:** `tests/test_open_holes.py::test_a_capture_that_a_child_closed_is_not_closed_again`, `tests/programs/fork/closure_does_not_close_what_a_child_closed.cc`, `closure_does_not_drop_a_count_that_a_child_dropped.cc`, and the `stored` cases of `closure_whose_number_two_children_release_fails.cc`, which fail at e3333e2. `closure_whose_children_change_their_own_state.cc` holds ordinary state to what it did before.
`tests/test_open_holes.py::test_a_count_that_a_child_dropped_is_not_dropped_again_if_its_copy_is_elsewhere` fails at e3333e2 too. `::test_a_capture_that_two_children_changed_is_not_closed_again_in_silence` is expected to fail.

**Cost:** Two children that both close one captured descriptor now fail their parent, though closing it twice may be harmless. If only one child changes a count that a move resets, the destructor sees it. A program has 32 bytes for each member of a closure that owns something, and a fork with a handle keeps one more copy of its closure.

**Known issue:** If the closure of a `fork_each` cannot be copied, and two children both change a captured handle that holds no pointer and is 0 when empty, or both replace one, the parent's closure closes the old one again, in silence. So it does if one child resets a class that has no move constructor, and is prebuilt or only tests or adds up the handle when it is copied. Move the handle to a local first.
