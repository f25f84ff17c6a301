// Drives a design of random_chips.py, and prints a hash of every signal after each evaluation.
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <memory>
#include <random>
#include <vector>

#include "Vtb.h"
#include "Vtb__Dpi.h"
#include "Vtb__Syms.h"
#include "verilated_save.h"
#include "verilated_vpi.h"

struct Signal {
  const char* name;
  std::size_t offset;  // In the table of modules.
  std::size_t size;
};
#define SIGNAL(member) {#member, offsetof(Vtb__Syms, member), sizeof(static_cast<Vtb__Syms*>(nullptr)->member)},
const Signal kSignals[] = {
#include "signals.inc"
};

// Verilator leaves its temporaries as it finds them.
void* operator new(std::size_t size) { return std::calloc(1, size); }
void* operator new(std::size_t size, std::align_val_t to) {
  return std::memset(std::aligned_alloc(64, (size + 63) & -64), 0, size);
}

std::mt19937 dice;
int ask_bench(int value) { return dice() % 4 == 0 ? value : 7; }
int call_back(int value) {
  set_by_callback(value);
  Verilated::assertOn(value % 2 == 0);
  return value + 1;
}

// From a port's address, so that looking exposes no other signal.
const char* TableOf(Vtb& top) { return reinterpret_cast<const char*>(&top.clk) - offsetof(Vtb__Syms, TOP.clk); }

std::uint64_t HashOf(Vtb& top, const Signal& signal) {
  // Only the start of a memory is ever written.
  return std::hash<std::string_view>()({TableOf(top) + signal.offset, std::min<std::size_t>(signal.size, 256)});
}

// With -DCOPIES, the bench restores the root's signals by copying them as bytes.
void SaveOrRestore(Vtb& top, bool saves) {
#if defined(COPIES)
  static std::vector<char> copy;
  char* root = reinterpret_cast<char*>(top.rootp);
  if (saves) copy.assign(root, root + sizeof(*top.rootp));
  for (const Signal& signal : kSignals) {
    const std::size_t at = signal.offset - offsetof(Vtb__Syms, TOP);
    if (!saves && at < copy.size()) std::memcpy(root + at, &copy[at], signal.size);
  }
#elif !VM_TIMING
  static bool has_saved = false;
  if (saves) {
    VerilatedSave file;
    file.open("saved");
    file << top;
    has_saved = true;
  } else if (has_saved) {
    VerilatedRestore file;
    file.open("saved");
    file >> top;
  }
#endif
}

void Disturb(Vtb& top) {
  s_vpi_value value = {vpiIntVal};
  value.value.integer = dice() % 3;
  top.command = 0;
  switch (dice() % 256) {
    case 0 ... 7:
      top.enables = dice() & dice();
      break;
    case 8 ... 31:
      top.enables = 0;
      break;
    case 32 ... 35:
      top.port = dice() % 2 == 0 ? dice() : dice() % 4;
      break;
    case 36 ... 43:
      top.command = dice() % 5;
      break;
    case 44:
      top.rootp->tb__DOT__poked = dice() % 3;
      break;
    case 45:
      top.rootp->tb__DOT__poked_big[1] = dice();
      break;
    case 46:
      vpi_put_value(vpi_handle_by_name(const_cast<char*>("TOP.tb.by_vpi"), nullptr), &value, nullptr, vpiNoDelay);
      break;
    case 47:
      svSetScope(svGetScopeFromName("TOP.tb")), set_by_export(dice());
      break;
    case 48:
      top.rst_n = dice() % 4 != 0;
      break;
    case 49:
      SaveOrRestore(top, dice() % 2 == 0);
      break;
    case 64:
      top.contextp()->assertOn(dice() % 2 == 0);
      break;
    case 50 ... 63:
      top.rst_n = 1;
      break;
  }
}

// Arguments: a seed, and an evaluation at which to print each signal.
int main(int, char** argv) {
  dice.seed(std::atoi(argv[1]));
  for (const char* name : {"one.hex", "other.hex"}) {
    std::FILE* file = std::fopen(name, "w");
    for (int i = 0; i < 4; ++i) std::fprintf(file, "%x\n", static_cast<unsigned>(dice() % 2));
    std::fclose(file);
  }
  int evaluations = 0;
  for (const int length : {300, 6000}) {  // The second model may take the first one's place.
    VerilatedContext context;
    context.randSeed(1);
    const auto top = std::make_unique<Vtb>(&context);
    for (int step = 0; step < length; ++step, context.timeInc(1)) {
      top->clk = step % 2;
      top->clk2 = step / 3 % 2;
      if (step > 10) Disturb(*top);
      top->eval();
      std::uint64_t hash = 0;
      for (const Signal& signal : kSignals) {
        hash = (hash * 31) + HashOf(*top, signal);
        if (evaluations == std::atoi(argv[2])) std::printf("%s %lx\n", signal.name, HashOf(*top, signal));
      }
      std::printf("evaluation %d: %lx\n", evaluations++, hash);
    }
  }
}
