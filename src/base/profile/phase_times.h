// Where tasks' time goes. Like all of this folder it is for people to look at: no hash and no answer depends on it.
#pragma once

#include <array>
#include <chrono>
#include <cstdint>
#include <tuple>
#include <utility>

namespace tine {

enum class Phase : std::uint8_t {
  kProgram,   // The program's own code.
  kPaging,    // Giving it the memory that it touches.
  kMerging,   // Finding what it wrote, taking snapshots, checking for conflicts and applying edits.
  kOverhead,  // All else that a node does for it: starting a sandbox, files, text, scheduling.
  kStalled,   // It had a slot, but no processor: the host was busy, or it waited for a lock, a disk or memory.
  kData,      // Waiting for another node, or for a logged value.
  kJoin,      // Waiting for a child.
};

inline constexpr std::array kPhases = {Phase::kProgram, Phase::kPaging, Phase::kMerging, Phase::kOverhead,
                                       Phase::kStalled, Phase::kData,   Phase::kJoin};

class PhaseTimes {
 public:
  using Duration = std::chrono::nanoseconds;

  Duration& operator[](Phase phase) { return times_[std::to_underlying(phase)]; }
  Duration operator[](Phase phase) const { return times_[std::to_underlying(phase)]; }

  PhaseTimes& operator+=(const PhaseTimes& more);
  PhaseTimes& operator-=(const PhaseTimes& less);
  bool operator==(const PhaseTimes&) const = default;

  // All but kJoin, which is other tasks' time.
  Duration own() const;
  // All but kJoin and kData: the time in a slot.
  Duration busy() const { return own() - (*this)[Phase::kData]; }

  auto Fields() {
    return std::apply([](auto&... times) { return std::tie(times...); }, times_);
  }
  auto Fields() const {
    return std::apply([](const auto&... times) { return std::tie(times...); }, times_);
  }
  bool Valid() const;

 private:
  std::array<Duration, kPhases.size()> times_{};
};

// The processor time that one attempt used.
struct ProcessorTime {
  std::chrono::nanoseconds program{};  // In its sandbox, in user mode.
  std::chrono::nanoseconds kernel{};   // In its sandbox, in the kernel: mappings, page faults and calls.
  std::chrono::nanoseconds node{};     // On the node's thread.
  // How often the sandbox passed the turn to the node: for a page, and for anything else.
  std::uint64_t faults = 0;
  std::uint64_t calls = 0;

  std::chrono::nanoseconds total() const { return program + kernel + node; }
};

// A Stopwatch reads the wall clock, since a processor clock costs a system call. This corrects `part` of an attempt's
// readings, which in all were `whole`, by the processor time that the attempt used. The sum stays the same.
PhaseTimes Apportion(const PhaseTimes& part, const PhaseTimes& whole, const ProcessorTime& used);

}  // namespace tine
