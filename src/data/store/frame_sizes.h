#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>

namespace tine {

inline constexpr std::size_t kFrameBytes = 64 << 10;
inline constexpr std::uint32_t kFramesPerSlab = 32;
inline constexpr std::size_t kSlabBytes = kFramesPerSlab * kFrameBytes;

// Which block of the address space a frame is likely to be mapped at, if that is known.
using Position = std::optional<std::uint32_t>;

}  // namespace tine
