// A job's list of tests. To the node a test is a child of the root. To this runtime it is the root itself, going on as
// a process does after fork(2): it owns all of the heap and every descriptor, and runs the exit handlers.
#pragma once

#include "abi/tests.h"

namespace tine::guest {

// A test's descendants have the test's.
const abi::Test& ThisTest();
inline bool IsWithinTest() { return ThisTest().role == abi::Test::Role::kTest; }

// The root's first act. Unless the tests share a boot, it forks them here, before the C library has started.
void StartList();

// Returns in each test, and never in the root.
void ForkTests();

// Where a test begins. `argument` is its fork's.
[[noreturn]] void ResumeAsTest(abi::Address argument);

}  // namespace tine::guest
