#include "toolchain/compiler/old_constructors.h"

#include <fcntl.h>

#include <algorithm>
#include <vector>

#include "abi/layout.h"
#include "base/fd.h"

namespace tine {

Result<> ReverseOldConstructors(const std::filesystem::path& program, std::span<const LinkedSection> sections) {
  const Fd fd = TRY(Fd::Open(program, O_RDWR));
  for (const auto& [range, file, name] : sections) {
    if (!name.starts_with(".ctors") && !name.starts_with(".dtors")) continue;
    const std::uint64_t offset = range.begin - abi::kImage.begin;  // They are in the first segment, with the header.
    std::vector<std::uint64_t> functions(range.size() / sizeof(std::uint64_t));
    const MutableByteView bytes(reinterpret_cast<std::uint8_t*>(functions.data()),
                                functions.size() * sizeof(std::uint64_t));
    TRY(fd.ReadAt(offset, bytes));
    std::ranges::reverse(functions);
    TRY(fd.WriteAt(offset, bytes));
  }
  return {};
}

}  // namespace tine
