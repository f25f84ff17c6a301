#pragma once

#include <string>
#include <string_view>

namespace tine {

// Any bytes, as a string literal in ASCII. Use it rather than fmt's {:?}, which aborts on some that are not UTF-8.
std::string Quoted(std::string_view text);

}  // namespace tine
