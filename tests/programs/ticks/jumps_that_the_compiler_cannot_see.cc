// A cycle of jumps counts ticks even if the compiler does not know that a call returns twice.
//
// flags: -O2 -fno-builtin

#include <tine/tine.h>
#include <ucontext.h>

#include <cassert>
#include <csetjmp>
#include <string_view>

jmp_buf place;
sigjmp_buf place_and_mask;
ucontext_t context, other;
char other_stack[1 << 16];

void (*const kHangs[])() = {
    [] {
      setjmp(place);
      longjmp(place, 1);
    },
    [] {
      sigsetjmp(place_and_mask, 0);
      siglongjmp(place_and_mask, 1);
    },
    [] {
      getcontext(&other);
      other.uc_stack = {.ss_sp = other_stack, .ss_size = sizeof other_stack};
      makecontext(&other, [] { setcontext(&context); }, 0);
      swapcontext(&context, &other);
      setcontext(&context);
    },
};

int main() {
  const auto failures =
      tine::fork_each(std::size(kHangs), [](size_t i) { kHangs[i](); }, {.max_ticks = 10000}).join_all();
  assert(failures.size() == std::size(kHangs));
  for (const tine::TaskFailed& failure : failures)
    assert(std::string_view(failure.what()).find("max_ticks") != std::string_view::npos);
}
