// Works out which chunk wakes which.
#pragma once

#include <span>

#include "toolchain/guest/skip/instance.h"

namespace tine::guest::skip {

// Makes each chunk's Wiring anew, from the addresses that they all use.
void Wire(std::span<Instance* const> instances);

// Decides which chunks to keep awake, by how often they have run since the last call; or none. Then leaves in each
// ChunkState what the others need. Everything must be woken afterwards.
enum class Plan : std::uint8_t { kLetAllSleep, kKeepBusyAwake };
void Replan(std::span<Instance* const> instances, Plan plan);

}  // namespace tine::guest::skip
