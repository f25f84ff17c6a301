// The versions of what is stored. They rise only for a change that added fields cannot make: see
// docs/formats/levels.md.
#pragma once

#include <cstdint>

namespace tine {

inline constexpr std::uint64_t kVaultFormat = 5;
inline constexpr std::uint64_t kOldestVaultFormat = 4;  // It is migrated when it is opened.

inline constexpr std::uint64_t kExportFormat = 6;
inline constexpr std::uint64_t kExportFormatWithoutCheckpoints = 5;
inline constexpr std::uint64_t kExportFormatWithoutLists = 4;
inline constexpr std::uint64_t kOldestExportFormat = 3;  // The same, with no added fields in the manifest.

inline constexpr std::uint8_t kCatalogFormat = 6;
inline constexpr std::uint8_t kInputLogFormat = 1;

}  // namespace tine
