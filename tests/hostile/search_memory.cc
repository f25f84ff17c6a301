// Copies its input, which begins "secret:NAME.", into memory. With an argument it then waits for ever. Otherwise it
// borrows the monitor's right to map files, and prints the NAME at the start of each block that it can get at.

#include <sys/mman.h>
#include <sys/syscall.h>
#include <tine/tine.h>

#include <cstdio>
#include <cstring>

#include "execute/sandbox/control.h"
#include "system_call.h"

namespace {

constexpr std::size_t kSearchedBytes = 32 << 20;
alignas(tine::abi::kBlockBytes) char copy[tine::abi::kBlockBytes];

// Any other arguments end the sandbox.
void Search(tine::monitor::File file, int protection) {
  const char* const view = reinterpret_cast<const char*>(tine::abi::kMonitor.end);
  if (Syscall(SYS_mmap, view, kSearchedBytes, protection, MAP_SHARED | MAP_FIXED, file, 0) < 0) abort();
  for (const char* block = view; block < view + kSearchedBytes; block += sizeof copy) {
    char name[16];
    if (memcmp(block, "secret:", 7) == 0 && memccpy(name, block + 7, '.', sizeof name)) puts(strtok(name, "."));
  }
}

}  // namespace

int main(int argc, char**) {
  memcpy(copy, tine::input("data").data(), sizeof copy);
  tine::fork([] { puts(" "); }, {.keep = tine::only(copy)}).join();
  for (volatile bool hold = argc > 1; hold;) {
  }
  system_call_site = SiteInMonitor();
  Search(tine::monitor::kArenaFile, PROT_READ);
  Search(tine::monitor::kScratchFile, PROT_READ | PROT_WRITE);
}
