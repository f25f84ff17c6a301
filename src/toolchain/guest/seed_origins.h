// Where the numbers come from that a shared boot and its tests make seeds of. The compiler's pass follows each seed
// back through its file. This keeps the origins that pass through memory or a call, and knows the numbers with which
// they start. See journal/seed-origins.md.
#pragma once

#include <cstdint>

#include "abi/seed_origin.h"

namespace tine::guest {

// Until the first call, and with kNobody, nothing is kept.
enum class SeedsOf : std::uint8_t { kNobody, kBoot, kTest };
void FollowSeeds(SeedsOf whose);

// In a test, only for a number that depends on its seed.
void NoteDrawnNumber(std::uint32_t number);

// Adds what the number itself shows, unless it is known to be made of constants.
abi::SeedOrigin OriginOf(std::uint32_t number, abi::SeedOrigin followed);
abi::SeedOrigin OriginOfGenerator(const void* generator);

}  // namespace tine::guest
