#include "toolchain/compiler/pass/test_bed.h"

#include <asm/prctl.h>
#include <malloc.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <ucontext.h>
#include <unistd.h>

#include <csetjmp>
#include <cstdlib>
#include <cstring>
#include <utility>

#include "abi/layout.h"
#include "abi/marked_places.h"
#include "abi/ticks.h"

namespace {

constexpr std::uint64_t kMostWork = 1'000'000 * tine::abi::kWorkPerTick;
constexpr std::uint64_t kMarkedBytes = 16ULL << 30;  // The image and the heap that follows it.

std::jmp_buf out_of_ticks;
alignas(16) char low_stack[tine::abi::kStackBytes];

using Main = int (*)(int, char**, char**);
struct {
  Main main;
  int argc;
  char** argv;
} start;

}  // namespace

namespace tine::guest {
constinit bool is_work_counted = true;
}  // namespace tine::guest

extern "C" {

const tine::abi::MarkedPlace* __tine_marked_places = &tine::abi::kEverywhere;
std::uint64_t __tine_work_left = INT64_MAX;
[[noreturn]] void __tine_out_of_ticks() { std::longjmp(out_of_ticks, 1); }
std::uint64_t __tine_work_in_reserve = 0;
[[noreturn]] void __tine_end_of_slice() { __tine_out_of_ticks(); }
void __tine_library_used(const void* /*object*/) {}
void __tine_moving_buffer(const void* /*buffer*/, std::size_t /*moved_bytes*/) {}

// Not static, so the library's own cannot be watched.
char* __tine_strtok_rest = nullptr;
char* strtok(char* text, const char* delimiters) noexcept { return strtok_r(text, delimiters, &__tine_strtok_rest); }

int __real___libc_start_main(Main, int, char**, void (*)(), void (*)(), void (*)(), void*);

// Runs before any constructor, since those store too.
int __wrap___libc_start_main(Main main, int argc, char** argv) {
  if (mmap(reinterpret_cast<void*>(tine::abi::kMarksOffset), kMarkedBytes, PROT_READ | PROT_WRITE,
           MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE | MAP_FIXED_NOREPLACE, -1, 0) == MAP_FAILED) {
    std::abort();
  }
  mallopt(M_MMAP_MAX, 0);
  syscall(SYS_arch_prctl, ARCH_SET_GS, tine::abi::kMarksOffset);
  start = {main, argc, argv};
  ucontext_t context;
  getcontext(&context);
  context.uc_stack = {.ss_sp = low_stack, .ss_flags = 0, .ss_size = sizeof low_stack};
  makecontext(&context, [] { __real___libc_start_main(start.main, start.argc, start.argv, {}, {}, {}, {}); }, 0);
  return setcontext(&context);
}

}  // extern "C"

namespace tine {

std::string MarksOf(const void* object, std::size_t size_bytes, const std::function<void()>& action) {
  auto* marks = reinterpret_cast<char*>(reinterpret_cast<abi::Address>(object) + abi::kMarksOffset);
  std::memset(marks, 0, size_bytes);
  action();
  std::string picture(marks, size_bytes);
  for (char& mark : picture) mark = mark == 0 ? '.' : mark == '\xFF' ? 'X' : '?';
  return picture;
}

std::uint64_t WorkOf(const std::function<void()>& action) {
  const std::uint64_t before = __tine_work_left;
  action();
  return before - __tine_work_left;
}

std::int64_t TicksOf(void (*action)()) {
  __tine_work_left = kMostWork;
  if (setjmp(out_of_ticks) != 0) {
    __tine_work_left = INT64_MAX;
    return kOutOfTicks;
  }
  action();
  return static_cast<std::int64_t>((kMostWork - std::exchange(__tine_work_left, INT64_MAX)) / abi::kWorkPerTick);
}

}  // namespace tine
