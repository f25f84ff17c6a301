#include "toolchain/guest/seed_origins.h"

#include <optional>

#include "toolchain/guest/arguments.h"
#include "toolchain/guest/private_memory.h"
#include "toolchain/guest/tests.h"

namespace tine::guest {
namespace {

using abi::SeedOrigin;

constexpr std::size_t kMostPlaces = 1 << 16;
constexpr std::size_t kMostDraws = 1 << 12;

// Code that was not followed may write to the place, so the origin holds only while the value is the same.
struct Kept {
  std::uint64_t value = 0;
  SeedOrigin origin = abi::kFromUnknown;
};

constinit SeedsOf followed_seeds = SeedsOf::kNobody;
constinit Lazy<PrivateMap<const void*, Kept>> places;
constinit Lazy<PrivateSet<std::uint32_t>> boots_first_draws;
constinit std::optional<std::uint32_t> boots_last_draw;
constinit std::optional<std::uint32_t> tests_last_draw;

}  // namespace

void FollowSeeds(SeedsOf whose) { followed_seeds = whose; }

void NoteDrawnNumber(std::uint32_t number) {
  if (followed_seeds == SeedsOf::kTest) tests_last_draw = number;
  if (followed_seeds != SeedsOf::kBoot) return;
  boots_last_draw = number;
  if (boots_first_draws->size() < kMostDraws) boots_first_draws->insert(number);
}

SeedOrigin OriginOf(std::uint32_t number, SeedOrigin followed) {
  if (followed_seeds == SeedsOf::kNobody || followed == abi::kFromConstants) return followed;
  if (followed_seeds == SeedsOf::kTest && (number == ThisTest().seed || number == tests_last_draw)) {
    return followed | abi::kFromTest;
  }
  return number == boots_last_draw || boots_first_draws->contains(number) ? followed | abi::kFromBootsDraw : followed;
}

// NOLINTBEGIN(bugprone-reserved-identifier,readability-identifier-naming)
extern "C" {

SeedOrigin __tine_origin_of(std::uint64_t value) { return OriginOf(value, abi::kFromUnknown); }

void __tine_keep_origin(const void* place, std::uint64_t value, SeedOrigin origin) {
  if (followed_seeds == SeedsOf::kNobody) return;
  if (places->size() < kMostPlaces || places->contains(place)) (*places)[place] = {value, origin};
}

SeedOrigin __tine_recall_origin(const void* place, std::uint64_t value, SeedOrigin otherwise) {
  if (followed_seeds == SeedsOf::kNobody) return abi::kFromUnknown;
  const auto kept = places->find(place);
  const SeedOrigin origin = kept != places->end() && kept->second.value == value ? kept->second.origin : otherwise;
  // A default of 1 may have been overwritten, unseen, by the 1 of +verilator+seed+1.
  return OriginOf(value, origin == abi::kFromConstants && IsSeedThatBootAskedFor(value) ? abi::kFromUnknown : origin);
}

}  // extern "C"
// NOLINTEND(bugprone-reserved-identifier,readability-identifier-naming)

SeedOrigin OriginOfGenerator(const void* generator) {
  return __tine_recall_origin(generator, abi::kGeneratorsState, abi::kFromUnknown);
}

}  // namespace tine::guest
