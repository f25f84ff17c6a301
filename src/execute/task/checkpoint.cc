#include "execute/task/checkpoint.h"

#include <link.h>

namespace tine {

const Hash& OwnBuild() {
  static const Hash kBuild = [] {
    // Among the executable's notes is its build id, which the linker makes from all of its contents.
    Bytes notes;
    dl_iterate_phdr(
        [](dl_phdr_info* executable, std::size_t /*size*/, void* out) {
          for (const ElfW(Phdr) & segment : std::span(executable->dlpi_phdr, executable->dlpi_phnum)) {
            if (segment.p_type != PT_NOTE) continue;
            const auto* start = std::bit_cast<const std::uint8_t*>(executable->dlpi_addr + segment.p_vaddr);
            Append(*static_cast<Bytes*>(out), ByteView(start, segment.p_memsz));
          }
          return 1;  // The rest are libraries.
        },
        &notes);
    return HashBytes(notes);
  }();
  return kBuild;
}

}  // namespace tine
