#include "cluster/config/cluster_id.h"

#include <fmt/format.h>

#include <charconv>
#include <random>
#include <utility>

#include "base/hash.h"

namespace tine {
namespace {

constexpr std::size_t kDigits = 16;
constexpr std::size_t kCheckDigits = 8;

}  // namespace

ClusterId NewClusterId() {
  std::random_device entropy;
  return ClusterId{std::uniform_int_distribution<std::uint64_t>()(entropy)};
}

std::string ToString(ClusterId id) {
  return fmt::format("{:0{}x}{}", std::to_underlying(id), kDigits,
                     HashValues("cluster id", id).Hex().substr(0, kCheckDigits));
}

std::optional<ClusterId> ParseClusterId(std::string_view text) {
  const std::string_view digits = text.substr(0, kDigits);
  std::uint64_t number = 0;
  std::from_chars(digits.begin(), digits.end(), number, 16);
  return ToString(ClusterId{number}) == text ? std::optional(ClusterId{number}) : std::nullopt;
}

}  // namespace tine
