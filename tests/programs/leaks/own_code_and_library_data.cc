// The program's code as patched, and every byte of its libraries' data, are the same on every run.
//
// stdout_like: (?s).+

#include <link.h>
#include <tine/tine.h>

#include <span>

#include "probe.h"

void ShowImage() {
  dl_iterate_phdr(
      [](dl_phdr_info* object, size_t, void*) {
        for (const auto& segment : std::span(object->dlpi_phdr, object->dlpi_phnum)) {
          if (segment.p_type == PT_LOAD) Show(reinterpret_cast<void*>(segment.p_vaddr), segment.p_memsz);
        }
        return 0;
      },
      nullptr);
}

int main() {
  ShowImage();
  tine::parallel_for(6, [](size_t) { ShowImage(); });
  ShowImage();
}
