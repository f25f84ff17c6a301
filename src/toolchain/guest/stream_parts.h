// Which bytes around a filebuf are the C++ library's. A class that derives from a file stream has its own members and
// other bases before, between and after them, and those are the program's.
#pragma once

#include <array>
#include <iosfwd>

#include "toolchain/guest/heap/range_set.h"

namespace tine::guest {

// The filebuf, and the basic_ios and basic_istream of the stream that holds it. The last two may be empty.
using StreamParts = std::array<Range, 3>;
inline constexpr std::size_t kIosPart = 1;

// A part that cannot be proved to be the library's is left empty. It is then merged, so the worst is a conflict.
StreamParts PartsOfStream(const std::filebuf* buffer);

// The basic_istream of which that is the base, or 0 if none can be proved.
Address IstreamOf(const std::ios_base* stream);

}  // namespace tine::guest
