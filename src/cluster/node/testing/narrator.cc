#include "cluster/node/testing/narrator.h"

namespace tine::simulation {
namespace {

using schedule::testing::ModelState;

ModelState StateOf(const schedule::Answer& answer) { return Decode<ModelState>(*answer.bytes, "result").value(); }

std::optional<std::string> FailureOf(const ModelState& state) {
  return Narrator::HasPassed(state) ? std::nullopt : std::optional("it failed");
}

// So a child that is in no pack is not kept, as if its node had been lost.
class SavedBlobs : public BlobSource {
 public:
  explicit SavedBlobs(std::shared_ptr<SavedTasks> saved) : saved_(std::move(saved)) {}
  Result<Blob> Get(const Ref& ref) override { return saved_->Get(ref); }

 private:
  std::shared_ptr<SavedTasks> saved_;
};

}  // namespace

TextPiece Narrator::Line(std::uint32_t number) {
  return {.task = TaskId::Root(),
          .stream = number % 3 == 1 ? abi::Stream::kStderr : abi::Stream::kStdout,
          .text = {ToBytes(AsBytes(fmt::format("line {}\n", number)))}};
}

schedule::RootsChildren Narrator::ListChildren() const {
  schedule::RootsChildren all;
  node_.Tell([&](schedule::Scheduler& scheduler) { all = scheduler.ListRootsChildren(run_, epoch_); });
  return all;
}

Activity Narrator::Observe() const {
  Activity activity;
  for (const auto& [task, answer] : ListChildren().ended) {
    activity.children.push_back({.number = task.number(), .has_ended = true, .failure = FailureOf(StateOf(answer))});
  }
  return activity;
}

Salvage Narrator::Gather(const std::shared_ptr<SavedTasks>& saved, const std::stop_token& stop) const {
  std::map<TaskId, schedule::Answer> ended = ListChildren().ended;
  const auto is_wanted = [](NodeId /*maker*/, const TaskId& /*child*/) { return true; };
  const auto add = [&](NodeId /*maker*/, const std::vector<schedule::Finished>& answers) {
    for (const schedule::Finished& one : answers) ended.emplace(one.task, std::get<schedule::Answer>(one.ending));
  };
  saved->ReadAnswers(is_wanted, add, stop);
  Salvage salvage{.blobs = std::make_unique<SavedBlobs>(saved)};
  for (const auto& [task, answer] : ended) {
    const ModelState state = StateOf(answer);
    Salvage::Child& child = salvage.ended.emplace_back(Salvage::Child{.task = task, .failure = FailureOf(state)});
    for (const Ref& ref : state.blobs) {
      if (ref.origin != task) continue;
      child.files[fmt::format("{}/{}", task.number(), child.files.size())] = {
          task, {schedule::testing::SizeOfBlob(ref.hash), ref.hash}};
    }
    salvage.forked = task.number() + 1;
  }
  return salvage;
}

}  // namespace tine::simulation
