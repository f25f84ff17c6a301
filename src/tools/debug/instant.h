// Names a place in a task's execution, so that another execution can be brought there. See journal/going-back.md.
#pragma once

#include "tools/debug/debuggee.h"

namespace tine {

// What a pause looks like. Two that look the same are told apart only by their order.
struct Sighting {
  static Result<Sighting> Of(Debuggee& debuggee, const Pause& pause);

  bool operator==(const Sighting& other) const {
    return progress == other.progress && address == other.address && fingerprint == other.fingerprint &&
           comes_unasked == other.comes_unasked;
  }
  // What makes an execution pause there.
  Stops trigger() const;

  std::uint64_t progress = 0;
  abi::Address address = 0;
  std::size_t fingerprint = 0;  // Of the registers, and the top of the stack.
  bool comes_unasked = false;   // As a failure does.
  std::optional<Tracer::Watch> watch;
  abi::Address top_of_stack = 0;
};

// The execution comes to each of `sightings` in turn, at the first chance, and the instant is the last. They all have
// the same progress. With none, it is the task's beginning.
struct Instant {
  // A checkpoint that is known not to be after it.
  struct Shortcut {
    PastTask::Start start;
    std::size_t sightings_passed = 0;
  };
  // Each holds room on the disk.
  static constexpr std::size_t kMostShortcuts = 16;

  std::uint64_t progress() const { return sightings.empty() ? 0 : sightings.back().progress; }

  // These follow an execution that is at this instant, and so make it a later one.
  void Advance(const Sighting& next);
  void AddShortcut(PastTask::Start start, std::size_t sightings_passed);

  // The instant of one of its sightings, even if they differ in progress. Every arrival at that address must be among
  // those from `complete_from` on, which lets it leave the others of those out.
  Instant At(std::size_t index, std::size_t complete_from) const;

  std::vector<Sighting> sightings;
  std::vector<Shortcut> shortcuts;  // In order.
};

}  // namespace tine
