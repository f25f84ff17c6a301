// Room that a vault holds in a file, so that runs can be deleted from a full disk. VaultIndex keeps it filled.
#pragma once

#include <sys/types.h>

#include <filesystem>

namespace tine {

inline constexpr const char* kReserveFile = "reserve";
inline constexpr off_t kReserveBytes = 1 << 20;

// Frees enough of it for one small file that a deletion has to wait for. False once half has been lent.
bool LendFromReserve(const std::filesystem::path& vault_folder);

}  // namespace tine
