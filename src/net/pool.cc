#include "net/pool.h"

#include <sstream>

namespace tine {
namespace {

constexpr std::string_view kPrefix = "pool: ";

}  // namespace

std::optional<Pool> Pool::Of(const User& user) {
  if (user.groups.size() != 1 || !user.groups[0].starts_with(kPrefix)) return std::nullopt;
  Pool pool;
  std::istringstream(user.groups[0].substr(kPrefix.size())) >> pool.first >> pool.size;
  return pool.size > 0 && IsTransient(NodeId{pool.first}) ? std::optional(pool) : std::nullopt;
}

std::string Pool::Group() const { return fmt::format("{}{} {}", kPrefix, first, size); }

}  // namespace tine
