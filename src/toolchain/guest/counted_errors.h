// The errors that Verilator itself has counted. Under +verilator+error+limit, or without fatalOnError, a bench goes on
// after one and exits with 0, and its message may be anywhere or nowhere. The compiler's pass makes the calls.
#pragma once

#include "toolchain/guest/private_memory.h"

namespace tine::guest {

// As a task is about to succeed. Fails a test, or a task that one has forked, if such an error stands.
void CheckNoErrorWasCounted();

// With a second line if several such errors stand. By that, the verdict sees whether the list's `excuse` covers them
// all.
PrivateString WithErrorCount(PrivateString reason);

}  // namespace tine::guest
