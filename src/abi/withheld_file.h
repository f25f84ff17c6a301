// In an export of one test, each file of an image that only other tests name has zeros, and this mode.
#pragma once

#include <cstdint>
#include <string_view>

namespace tine::abi {

// Sticky, and with no permissions, so no file that could be packed has it.
inline constexpr std::uint16_t kModeOfWithheldFile = 0101000;
// To open, run or move such a file, or to ask for access to it, fails the test, with its path and then this.
inline constexpr std::string_view kIsWithheld = " is another test's file, which an export of one test leaves out";

}  // namespace tine::abi
