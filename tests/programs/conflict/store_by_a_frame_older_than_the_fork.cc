// A function that began while no fork was open needed no marks. However it gets control back, it now does.
//
// each: return throw longjmp context callback signal
// conflict: task=0.0 other=0 symbol=table+12

#include <tine/tine.h>
#include <ucontext.h>

#include <array>
#include <csetjmp>
#include <csignal>
#include <cstdlib>
#include <string_view>

std::array<volatile int, 8> table;

namespace {

tine::Task<void> child;
std::jmp_buf back;
ucontext_t outside, inside;
std::array<char, 1 << 20> stack;

[[gnu::noinline]] void Fork() {
  child = tine::fork([] { table[3] = 1; });
}

[[gnu::noinline]] void StoreAround(auto call) {
  const struct Storer {
    ~Storer() { table[3] = 0; }
  } storer;
  table[0] = 0;
  call();
}

[[gnu::noinline]] void ForkAndThrow() {
  Fork();
  throw std::runtime_error("forked");
}

[[gnu::noinline]] void StoreAfterJump() {
  table[0] = 0;
  if (setjmp(back) == 0) {
    Fork();
    std::longjmp(back, 1);
  }
  table[3] = 0;
}

void ForkWhileSuspended() {
  getcontext(&inside);
  inside.uc_stack = {.ss_sp = stack.data(), .ss_flags = 0, .ss_size = stack.size()};
  inside.uc_link = &outside;
  makecontext(&inside, [] { StoreAround([] { swapcontext(&inside, &outside); }); }, 0);
  swapcontext(&outside, &inside);
  Fork();
  swapcontext(&outside, &inside);
}

int CompareByForking(const void* /*a*/, const void* /*b*/) {
  Fork();
  return 0;
}

}  // namespace

int main(int /*argc*/, char** argv) {
  const std::string_view way = argv[1];
  std::signal(SIGUSR1, [](int) { Fork(); });
  try {
    if (way == "return") StoreAround([] { Fork(); });
    if (way == "throw") StoreAround([] { ForkAndThrow(); });
    if (way == "longjmp") StoreAfterJump();
    if (way == "context") ForkWhileSuspended();
    if (way == "callback") StoreAround([] { std::qsort(stack.data(), 2, 1, CompareByForking); });
    if (way == "signal") StoreAround([] { std::raise(SIGUSR1); });
    child.join();
  } catch (const std::runtime_error&) {
    child.join();
  }
}
