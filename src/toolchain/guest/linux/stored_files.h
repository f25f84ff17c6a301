// The node's files, by their abi::FileAccess::name. While the outbox is open, this remembers those that the task has
// changed. So one can be opened, measured and written again with no call.
#pragma once

#include <cstdint>
#include <span>
#include <string_view>

#include "toolchain/guest/outbox.h"

namespace tine::guest {

// Or abi::kNoFile.
std::uint64_t StoredSize(std::string_view name);
// False says nothing.
bool IsKnownToBeStored(std::string_view name);
void ChangeStoredFile(RecordKind kind, std::string_view name, std::uint64_t offset, std::span<const char> bytes = {});
// Whether it was another task's output at some time since the last join. The task may have made it again since.
bool MayBeAnotherTasks(std::string_view name);

// Before it loses its name.
void ForgetStoredFile(std::string_view name);
// Before anything else may change them, and as a child starts.
void ForgetStoredFiles();

}  // namespace tine::guest
