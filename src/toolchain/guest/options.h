// Turns a program's ForkOptions into what the node is told.
#pragma once

#include "abi/calls.h"
#include "tine/tine.h"
#include "toolchain/guest/heap/range_set.h"
#include "toolchain/guest/private_memory.h"
#include "toolchain/guest/task.h"

namespace tine::guest {

// Fills in what the joins of `fork` merge, and notes the state that they leave out.
// Returns what the node is to keep, which includes the claims.
Ranges ChooseWhatIsKept(const ForkOptions& options, Fork& fork);

// Sorted. Throws std::invalid_argument if they overlap or are misaligned.
PrivateVector<abi::Reducer> CheckedReducers(const std::vector<Reducer>& reducers);

// See abi::ForkWithHints.
struct Hints {
  PrivateVector<char> names;
  PrivateVector<double> costs;
};
// Calls `name` and `cost` for each child. Throws std::invalid_argument for a name that no child can have.
Hints AskForHints(std::size_t count, const ForkOptions& options);

// The node fills these places with 0xFF, the identity for bytes, which is no bool. So each child fills them again.
Ranges BoolsThatStartTrue(const std::vector<Reducer>& reducers);

}  // namespace tine::guest
