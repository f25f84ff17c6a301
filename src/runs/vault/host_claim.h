// Those who share a vault must share a kernel: its index is mapped into memory, and its locks are one host's. So a
// folder that other hosts could reach belongs to the first host that uses it. See docs/formats/home.md.
#pragma once

#include <filesystem>

#include "base/error.h"

namespace tine {

// Both are kBadInput if TINE_HOME is another host's, or another mount's. The first changes nothing.
Result<> CheckHostClaim(const std::filesystem::path& home);
Result<> ClaimForThisHost(const std::filesystem::path& home);

// The host that has claimed it, for people.
std::string OwnerOf(const std::filesystem::path& home);

// For these two, the folder need not exist yet.
bool IsOnLocalDisk(const std::filesystem::path& folder);
// For a file: the host's name and eight digits. It differs wherever this host's claim of the folder would.
std::string NameOfThisHost(const std::filesystem::path& folder);

}  // namespace tine
