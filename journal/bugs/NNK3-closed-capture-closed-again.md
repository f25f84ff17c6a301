# NNK3: a captured handle that a child closed is closed again

**Status:** partly fixed

**Found by:** a tester of W19's fix

**Showed:** One child of a `parallel_for` called a captured handle's `reset()`, assigned another to it, or gave the `variant` that held it another type. The parent's closure closed the old handle again, and the job was `ok`. It is so at cb8a028 too.

**Cause:** The parent took a child's closure only if a pointer in it changed, the child freed something, or a capture was moved from or released ([W19](W19-writes-lost-in-silence.md)). None of these is.

**Fix:** A member is a handle if the closure's move resets it and its destructor may read it. The parent destroys it as the child that changed it left it, however that child did so. If two change one, the parent fails if the destructor looks something up by it or may, unless it may be the size of a buffer. It also fails if either leaves it empty, unless empty is zero.
A class that is copied instead of moved has a handle in each member by which it counts references ([NNZ3](NNZ3-a-logged-member-was-merged.md)). A member that a move only copies, as a lease does its slot, is in doubt if the destructor and the move assignment both look something up by it ([NOF1](NOF1-a-reported-number-failed-its-parent.md)): one child's change to it alone fails the parent. See [closures.md](../closures.md#handles).

To fail whenever children change what a destructor may read would close the rest. That was tried for handles, and failed ordinary programs ([NNR5](NNR5-a-count-was-taken-for-a-handle.md)). And rule 3 forbids it: `lease.slot = 2` and `model.cycles = 2` are the same store, and if the destructor is prebuilt, or only tests the member, nothing else tells them apart.

A handle that was empty at the fork shows nothing when it is moved. What a child puts in it is never merged, as rule 3 says, and so is never closed.

**Test:** `tests/semantics/test_open_holes.py::test_a_capture_that_a_child_closed_is_not_closed_again`, `tests/programs/fork/closure_does_not_close_what_a_child_closed.cc`, `closure_does_not_drop_a_count_that_a_child_dropped.cc`, and the `stored` cases of `closure_whose_number_two_children_release_fails.cc`, which fail at e3333e2. `closure_whose_children_change_their_own_state.cc` holds ordinary state to what it did before.
`tests/semantics/test_open_holes.py::test_a_count_that_a_child_dropped_is_not_dropped_again_if_its_copy_is_elsewhere` fails at e3333e2 too. `::test_a_capture_that_two_children_changed_is_not_closed_again_in_silence`, `::test_a_slot_that_a_child_replaced_beside_its_owner_is_not_closed_again` and `closure_whose_slot_two_children_change_fails.cc` fail at 17e3f3b. Two cases of the second are expected to fail. `closure_whose_children_fill_its_containers.cc` holds containers to what they did.

**Cost:** Two children that both close or replace one captured descriptor now fail their parent, though closing it twice may be harmless. So do two that change a counter which a move resets, and the destructor gives to a container or to prebuilt code: a list of free slots looks the same. If only one child changes a count that a move resets, the destructor sees it. A program has 48 bytes for each member of a closure that owns something, and a fork with a handle keeps one more copy of its closure.

**Known issue:** If the closure of a `fork_each` cannot be copied, and children close or replace a captured handle that holds no pointer, the parent's closure may close the old one again, in silence. That needs a handle that Tine cannot tell from a counter: its class's copy constructor or destructor is prebuilt or only tests it; or it shares its object with an array or a buffer; or no move resets it, and two children change it or its class has no move assignment that is seen to close it. Move the handle to a local first.
