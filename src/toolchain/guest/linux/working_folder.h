// The folder that relative paths start from, and the inputs that show through it. It starts as /out, with every input
// under its own name. A name that a task makes there covers the input's.
#pragma once

#include <optional>
#include <string_view>

#include "toolchain/guest/private_memory.h"

namespace tine::guest {

const PrivateString& WorkingFolder();
void ChangeWorkingFolder(const PrivateString& path);

// The name of the input that would be at `path`, under /in or /out, if there were one.
std::optional<PrivateString> InputNameAt(std::string_view path);
// For one under /out that the task has removed, or has replaced with a file of its own.
void HideInput(const PrivateString& path);
const PrivateSet<PrivateString>& HiddenInputs();

}  // namespace tine::guest
