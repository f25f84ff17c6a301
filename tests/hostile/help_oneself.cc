// Borrows the monitor's right to map memory, and touches more than its node has. Then it waits.

#include <sys/mman.h>
#include <sys/syscall.h>
#include <tine/tine.h>

#include <cstdlib>
#include <ctime>
#include <string_view>

#include "abi/calls.h"
#include "execute/sandbox/control.h"
#include "system_call.h"

[[gnu::noinline]] void Take(std::size_t size_bytes, int protection, int flags, int file) {
  auto* const view = reinterpret_cast<volatile char*>(tine::abi::kMonitor.end);
  system_call_site = SiteInMonitor();
  if (Syscall(SYS_mmap, view, size_bytes, protection, MAP_FIXED | flags, file, 0) < 0) abort();
  for (std::size_t at = size_bytes / 2; at < size_bytes; at += 4096) {
    const char byte = view[at];
    if ((protection & PROT_WRITE) != 0) asm volatile("movb %1, (%0)" : : "r"(view + at), "r"(byte));  // With no mark.
  }
}

void TakeScratch(int depth) {
  Take(40 << 20, PROT_READ, MAP_SHARED, tine::monitor::kScratchFile);
  if (depth > 0) tine::fork([=] { TakeScratch(depth - 1); }).join();
  for (volatile bool hold = true; hold;) continue;
}

void TakeALittle(int depth) {
  Take(8 << 20, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1);
  if (depth > 0) tine::fork([=] { TakeALittle(depth - 1); }).join();
  for (volatile bool hold = true; hold;) continue;
}

void TakePageTables() {
  constexpr std::size_t kSizeBytes = 128UL << 30, kBytesPerTable = 2 << 20;
  auto* const view = reinterpret_cast<volatile char*>(tine::abi::kMonitor.end + (1UL << 40));
  system_call_site = SiteInMonitor();
  if (Syscall(SYS_mmap, view, kSizeBytes, PROT_READ, MAP_FIXED | MAP_PRIVATE | MAP_ANONYMOUS, -1, 0) < 0) abort();
  for (std::size_t at = 0; at < kSizeBytes; at += kBytesPerTable) static_cast<void>(+view[at]);
}

// It talks with the test through a byte of its scratch file: 1 for ready, 2 for go, 3 for done. It needs its node for
// nothing after 1.
void TakeWhenTold() {
  constexpr std::size_t kByteOffset = 32 << 20;
  auto* const byte = reinterpret_cast<volatile char*>(tine::abi::kMonitor.end + (1UL << 40));
  const itimerspec never = {};
  Take(4096, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1);
  if (Syscall(SYS_mmap, byte, 4096, PROT_READ | PROT_WRITE, MAP_FIXED | MAP_SHARED, tine::monitor::kScratchFile,
              kByteOffset) < 0)
    abort();
  Syscall(SYS_timer_settime, 0, TIMER_ABSTIME, &never);
  asm volatile("movb $1, (%0)" : : "r"(byte));
  while (*byte != 2) continue;
  Take(250 << 20, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1);
  asm volatile("movb $3, (%0)" : : "r"(byte));
}

int main(int, char** argv) {
  const std::string_view where = argv[1];
  if (where == "scratch") TakeScratch(12);
  if (where == "a_little_in_each") TakeALittle(30);
  if (where == "when_told") TakeWhenTold();
  if (where == "page_tables") TakePageTables();
  if (where == "arena") Take(512 << 20, PROT_READ, MAP_SHARED, tine::monitor::kArenaFile);
  if (where == "private") Take(250 << 20, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1);
  for (volatile bool hold = true; hold;) continue;
}
