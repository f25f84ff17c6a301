#pragma once

#include <functional>

#include "tools/signals/signal_value.h"

namespace tine {

// `text` is as in "tb.valid && tb.cpu.pc[11:0] == 'h1f0": see docs/gdb.md. kBadInput if it is not.
Result<std::vector<probe::Operation>> CompileCondition(
    std::string_view text, const std::function<Result<Signal>(std::string_view name)>& find_signal);

}  // namespace tine
