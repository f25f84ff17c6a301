// What a shared boot has learnt of the job's inputs, so that a test whose own would have told it otherwise is refused.
#pragma once

#include <cstdint>
#include <optional>
#include <string_view>

#include "toolchain/guest/private_memory.h"

namespace tine::guest {

// Call it whenever the node is asked about an input of that name, whether there is one or not.
enum class InputUse : std::uint8_t { kLookUp, kList };
void NoteInputUse(std::string_view name, InputUse use);

// In a test: the first thing that the boot would have found otherwise with this test's files.
std::optional<PrivateString> DescribeDifferentInput();

}  // namespace tine::guest
