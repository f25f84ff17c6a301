// Bytes as one line of text.
#pragma once

#include <string>
#include <string_view>

namespace tine {

std::string ToBase64(std::string_view bytes);
// Empty if it is not valid.
std::string FromBase64(std::string_view text);

}  // namespace tine
