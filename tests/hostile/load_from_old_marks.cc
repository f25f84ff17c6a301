// Reads where only a rare wild pointer would: in the marks of a block that only a large node still has mapped.

#include <tine/tine.h>

#include <vector>

#include "abi/layout.h"

int main() {
  std::vector<char> table(40 << 20);
  const auto load = [&] {
    for (int pass = 1; pass <= 5; ++pass) {
      for (std::size_t i = 0; i < table.size(); i += 64) table[i] += pass;
      asm volatile("" : : "r"(table.data()) : "memory");
    }
    return *reinterpret_cast<volatile char*>(reinterpret_cast<tine::abi::Address>(&table[20 << 20]) +
                                             tine::abi::kMarksOffset);
  };
  return tine::fork(load).join() == 0;
}
