// The part of the specimen that is easier said in C++.

#include "abi/descriptor.h"

extern "C" void Spin();
extern "C" void OnSyscall();

namespace design {

int table[100];

int Count(int step) {
  static int count;
  return count += 100 / step;
}

}  // namespace design

[[gnu::section(".tine"), gnu::used]] const struct {
  std::uint64_t magic = tine::abi::kDescriptorMagic;
  std::uint64_t rules_version = tine::abi::kRulesVersion;
  void (*entries[4])() = {Spin, Spin, OnSyscall, Spin};
  tine::abi::Address fault_stack_top = 0;
} kDescriptor;
