#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

namespace tine {

// Drawn once, when a cluster is made. It outlasts every change of its nodes, its etcd and its credentials.
enum class ClusterId : std::uint64_t {};

ClusterId NewClusterId();

// The text has check digits, so that one wrong byte does not name another cluster.
std::string ToString(ClusterId id);
std::optional<ClusterId> ParseClusterId(std::string_view text);

}  // namespace tine
