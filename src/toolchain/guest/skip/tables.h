// What is compared, and who is woken, under one plan.
#pragma once

#include <array>

#include "toolchain/guest/skip/wiring.h"

namespace tine::guest::skip {

// For each flag, whether its chunk may sleep. Nothing is compared for the sake of the others, which are *busy*.
using Sleepers = PrivateVector<std::uint8_t>;

class Tables {
 public:
  // Points each chunk and segment to its part of these, and clears their counts. WakeAll must follow.
  void Fill(const Wiring& wiring, const Sleepers& sleepers);

  // Sets all flags, and renews all copies.
  void WakeAll(const Wiring& wiring);

  std::uint64_t* flags() { return flags_.data(); }
  abi::Address copies() const {
    return (reinterpret_cast<abi::Address>(copies_.data()) + kLineBytes - 1) & -kLineBytes;
  }

 private:
  void FillWatches(const Wiring& wiring, const Sleepers& sleepers);
  void FillOutputs(const Wiring& wiring, const Sleepers& sleepers, const Wiring::Node& node, Chunk& chunk);
  // Adds to those from `first` on.
  void AddReader(std::size_t first, std::uint32_t flag, std::uint64_t changes);
  std::span<const Watch* const> ListWatches(PrivateVector<std::uint32_t> lines);

  PrivateVector<std::uint64_t> flags_;
  PrivateVector<std::array<std::byte, kLineBytes>> copies_;
  PrivateVector<Window> windows_;
  PrivateVector<Reader> readers_;
  PrivateVector<Watch> watches_;  // For each exposed line.
  PrivateVector<const Watch*> watch_lists_;
  PrivateVector<std::size_t> last_reader_;  // For each flag.
};

}  // namespace tine::guest::skip
