#pragma once

#include "compute/engine/engine.h"
#include "compute/engine/saved_tasks.h"
#include "compute/schedule/testing/simulated_node.h"

namespace tine::simulation {

// Gives a model's run something to show while it goes on, if its job has this name. Its root prints a line every so
// often, from the first one again under each lead; and its children have verdicts, and files that an abort keeps.
class Narrator {
 public:
  static constexpr const char* kJobName = "narrated";
  static constexpr std::chrono::milliseconds kBetweenLines{400};
  static constexpr std::uint32_t kLines = 100;

  Narrator(schedule::testing::SimulatedNode& node, RunId run, Epoch epoch) : node_(node), run_(run), epoch_(epoch) {}

  static TextPiece Line(std::uint32_t number);
  // Of the child that has this result.
  static bool HasPassed(const schedule::testing::ModelState& state) { return state.value % 8 != 0; }

  Activity Observe() const;
  Salvage Gather(const std::shared_ptr<SavedTasks>& saved, const std::stop_token& stop) const;

 private:
  schedule::RootsChildren ListChildren() const;

  schedule::testing::SimulatedNode& node_;
  const RunId run_;
  const Epoch epoch_;
};

}  // namespace tine::simulation
