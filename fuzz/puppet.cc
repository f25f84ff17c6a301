#include "puppet.h"

#include "abi/descriptor.h"

namespace abi = tine::abi;

extern "C" [[noreturn]] void Obey() {
  const auto gate = reinterpret_cast<std::uint64_t (*)(abi::Call, const void*)>(abi::kGate);
  for (tine::fuzz::Move move;;) {
    const abi::ReadLive read{};
    const abi::Buffer into = {reinterpret_cast<abi::Address>(&move), sizeof move};
    gate(abi::Call::kReadLive, &read);
    gate(abi::Call::kTakeAnswer, &into);
    for (std::uint64_t i = 0; i < sizeof move.words / 8; ++i) {
      reinterpret_cast<volatile std::uint64_t*>(move.address)[i] = move.words[i];
      if (move.marked != 0) reinterpret_cast<volatile std::int64_t*>(move.address + abi::kMarksOffset)[i] = -1;
    }
    if (move.calls != 0) gate(move.call, reinterpret_cast<const void*>(move.address));
  }
}

[[gnu::section(".tine.checksum"), gnu::used]] const char kChecksum[64] = {};

[[gnu::section(".tine"), gnu::used]] const struct {
  std::uint64_t magic = abi::kDescriptorMagic;
  std::uint64_t rules_version = abi::kRulesVersion;
  void (*entries[4])() = {Obey, Obey, Obey, Obey};
  abi::Address fault_stack_top = abi::kHeap.end;
} kDescriptor;
