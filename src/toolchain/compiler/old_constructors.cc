#include "toolchain/compiler/old_constructors.h"

#include <fcntl.h>

#include <algorithm>
#include <ranges>
#include <sstream>
#include <vector>

#include "abi/layout.h"
#include "base/fd.h"

namespace tine {

Result<> ReverseOldConstructors(const std::filesystem::path& program, std::string_view map) {
  const Fd fd = TRY(Fd::Open(program, O_RDWR));
  for (const auto text : std::views::split(map, '\n')) {
    const std::string_view line(text);
    if (!line.contains(":(.ctors") && !line.contains(":(.dtors")) continue;
    std::uint64_t address = 0, load_address = 0, size_bytes = 0;
    std::istringstream(std::string(line)) >> std::hex >> address >> load_address >> size_bytes;
    const std::uint64_t offset = address - abi::kImage.begin;  // They are in the first segment, with the file's header.
    std::vector<std::uint64_t> functions(size_bytes / sizeof(std::uint64_t));
    const MutableByteView bytes(reinterpret_cast<std::uint8_t*>(functions.data()),
                                functions.size() * sizeof(std::uint64_t));
    TRY(fd.ReadAt(offset, bytes));
    std::ranges::reverse(functions);
    TRY(fd.WriteAt(offset, bytes));
  }
  return {};
}

}  // namespace tine
