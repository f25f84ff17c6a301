#pragma once

#include <cstdint>

namespace tine {

// A synced change to a vault makes all the earlier ones durable too. A power cut can undo later ones, each as a whole.
enum class Durability : std::uint8_t { kUnsynced, kSynced };

}  // namespace tine
