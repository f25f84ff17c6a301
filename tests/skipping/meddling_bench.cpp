// Does to a model what a bench's C++ can, in the order of its arguments, and lets its logic fall asleep before each.
#include <tine/tine.h>

#include <cstdio>
#include <cstring>
#include <memory>
#include <string_view>
#include <vector>

#include "Vtb.h"
#include "Vtb___024root.h"

std::unique_ptr<Vtb> top = std::make_unique<Vtb>();
std::vector<std::vector<unsigned>> litter;

void Run(int cycles) {
  for (int i = 0; i < 2 * cycles; ++i, top->eval()) top->clk = !top->clk;
}

void Renew() {
  top.reset();
  for (const std::size_t words : {100, 300, 1000, 3000}) litter.resize(litter.size() + 4, std::vector(words, ~0U));
  top = std::make_unique<Vtb>();
}

// From one member to `setting`, in words.
#define DISTANCE(member) \
  ((long{offsetof(Vtb___024root, tb__DOT__setting)} - long{offsetof(Vtb___024root, member)}) / 4)
[[gnu::noinline]] void Poke(IData* base, long index, IData value) { base[index] = value; }

void Stray(IData value) {
  [[maybe_unused]] const volatile long from_word = DISTANCE(tb__DOT__first), from_array = DISTANCE(tb__DOT__words);
#if STRAY == 1
  (&top->rootp->tb__DOT__first)[from_word] = value;
#elif STRAY == 2
  IData* registers = &top->rootp->tb__DOT__first;
  registers[from_word] = value;
#elif STRAY == 3
  Poke(&top->rootp->tb__DOT__first, from_word, value);
#elif STRAY == 4
  top->rootp->tb__DOT__words[from_array] = value;
#elif STRAY == 5
  std::memcpy(&top->rootp->tb__DOT__words[0] + from_array, &value, sizeof(value));
#elif STRAY == 6
  Poke(&top->rootp->tb__DOT__words[0], from_array, value);
#elif STRAY == 7
  Poke(&top->a, DISTANCE(a), value);
#endif
}

int main(int count, char** arguments) {
  for (int i = 1; i < count; ++i) {
    const std::string_view action = arguments[i];
    top->a = i + 1;
    Run(800);
    if (action == "stray") {
      Stray(i);
    } else if (action == "race" || action == "wait") {
      auto child = tine::fork([] { top->a = 7, Run(10); }, {.keep = tine::only(top->product)});
      if (action == "race") Run(10);
      child.join();
    } else if (action == "advance") {
      tine::fork([] { top->a += 3, Run(700); }).join();
    } else if (action == "delete") {
      tine::fork([] { top.reset(); }).join();
      Renew();
    } else if (action == "delete-deep") {
      tine::fork([] { tine::fork([] { Run(5), top.reset(); }).join(); }).join();
      Renew();
    } else if (action == "renew") {
      tine::fork([] { Renew(), Run(700); }).join();
    }
    Run(3);
    std::printf("%s: %lu %u\n", arguments[i], top->product, top->seen);
  }
}
