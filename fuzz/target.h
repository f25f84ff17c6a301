// What every fuzz target defines, and the files that some of them need.
#pragma once

#include <filesystem>

#include "base/bytes.h"

namespace tine::fuzz {

// Any error is a fine outcome. A crash, a hang or a vast allocation is not.
void Try(ByteView input);

// The same folder each time, in memory, and empty again.
std::filesystem::path FreshFolder();

Bytes ReadWhole(const std::filesystem::path& path);
void WriteWhole(const std::filesystem::path& path, ByteView bytes);

}  // namespace tine::fuzz
