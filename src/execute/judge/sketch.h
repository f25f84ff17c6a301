// For comparing more lines than can be kept.
#pragma once

#include <set>
#include <string>
#include <string_view>

namespace tine {

// Two lines with one sketch have one signature, which costs far more. It drops each word that is a
// decimal or hexadecimal number, unless that may be the number of a source line.
std::string SketchOf(std::string_view text);

// In letters that no signature takes for a number.
std::string DigestOf(const std::set<std::string>& signatures);

}  // namespace tine
