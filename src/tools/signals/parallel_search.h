#pragma once

#include <functional>
#include <stop_token>

#include "base/error.h"

namespace tine {

// Calls `work` for each number below `count`, in order, on up to `threads` at once. Then `is_enough` is called for it,
// on this thread and in order. Once that says so, or on the first error in that order, the rest are stopped.
Result<> SearchInOrder(std::size_t count, std::size_t threads,
                       const std::function<Result<>(std::size_t, const std::stop_token&)>& work,
                       const std::function<Result<bool>(std::size_t)>& is_enough);

}  // namespace tine
