// A user's default TINE_HOME, when many hosts see it, as over NFS. Each host then has a home of its own inside it. See
// docs/formats/home.md.
#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "base/error.h"

namespace tine {

// "tine" in the XDG data folder. Nothing if $TINE_HOME is set.
std::optional<std::filesystem::path> UsualFolder();

// That folder itself if it is on a local disk, or has this host's runs already; and otherwise one inside it.
std::filesystem::path HomeOfThisHost(const std::filesystem::path& usual_folder);

struct OtherHome {
  std::string host;
  std::filesystem::path folder;
};
// Those in the usual folder that are not this host's, by name.
std::vector<OtherHome> OtherHomes();

// kNotFound if one of them has a run whose id starts so, with a message that says how to reach it.
Result<> CheckIsInNone(const std::vector<OtherHome>& homes, std::string_view id_prefix);

}  // namespace tine
