// The part of Computation that serves requests about single tests.
#include "cluster/node/computation_tests.h"

#include "cluster/catalog/messages.h"
#include "cluster/node/computation.h"
#include "compute/engine/child_states.h"

namespace tine {

bool HasEveryTestEnded(const RunEntry& run) { return run.verification && run.verification->first_answer; }

ViewsOfTests LookAtTestsOn(Peers& peers, RunId run, std::span<const NodeId> nodes, std::optional<std::uint32_t> only,
                           const TestLook& look) {
  const auto order_of = [](const ViewOfTest& view) {
    std::uint64_t shown_bytes = 0;
    for (const auto& [name, part] : view.files) shown_bytes += part.bytes.size();
    return std::tuple(!view.test.empty(), view.Extent(), !view.is_old, shown_bytes);
  };
  ViewsOfTests all;
  for (auto node = nodes.begin();
       Result<ViewsOfTests> & views : Errand(peers).AskAll(nodes, LookAtTests{run, only, look})) {
    const NodeId from = *node++;
    if (!views) continue;
    // Of a test's attempts, the one that has got further.
    for (auto& [test, view] : *views) {
      view.node = from;
      const auto [kept, is_first] = all.try_emplace(test, std::move(view));
      if (is_first) continue;
      if (order_of(kept->second) < order_of(view)) std::swap(kept->second, view);
      kept->second.is_busy |= view.is_busy;
      kept->second.has_just_ended |= view.has_just_ended;
    }
  }
  return all;
}

RunningTests::Hooks Computation::HooksForTests() {
  // An abort needs room on the holders of the run's progress, so shown text must fill none of them.
  const auto least_free_bytes = [this] {
    std::uint64_t bytes = catalog_.vault.FreeBytes();
    const std::vector<NodeId> holders = entry().progress.value_or(ProgressPlace()).holders;
    for (const Result<std::uint64_t>& room : Errand(catalog_.peers).AskAll(holders, MeasureRoom())) {
      bytes = std::min(bytes, room.value_or(bytes));
    }
    return bytes;
  };
  return {.look = std::bind_front(LookAtTestsOn, std::ref(catalog_.peers), id_),
          .workers =
              [this] {
                std::vector<NodeId> nodes = run_->Workers();
                nodes.push_back(catalog_.peers.self());
                return nodes;
              },
          .log = std::bind_front(&LeadLog::BeginChain, log_.get()),
          .read_log = std::bind_front(&LeadLog::SaveLogOfTest, log_.get()),
          .find_cancellation = std::bind_front(&LeadLog::FindCancellation, log_.get()),
          .store = {[this] { return std::make_shared<Hold>(catalog_.vault); }, &catalog_.vault},
          .free_bytes = least_free_bytes,
          .level = entry().level,
          .was_joined =
              [this](std::uint32_t test) {
                return boost::icl::contains(engine::IndexesOf(published_.JoinedWithFiles()), test) ||
                       boost::icl::contains(progress_.saved_children(), test);
              }};
}

Result<TestReply> Computation::Serve(const TestRequest& request) {
  const RunEntry known = entry();
  if (known.level < kLevelOfCommands) {
    return Fail(ErrorKind::kBadInput, ErrorCode::kUnknownRequest,
                "that needs a run that was submitted at level {}; upgrade every node, and run `tine cluster "
                "finish-upgrade`",
                std::to_underlying(kLevelOfCommands));
  }
  if (HasEveryTestEnded(known) && request.kind == TestRequest::Kind::kCancel) {
    return TestReply{.is_cancelled = run_->IsCancelled(request.number)};
  }
  if (is_only_for_abort_) return Fail(ErrorKind::kUnavailable, "the run is being aborted");
  return ServeOnceSaved(request);
}

}  // namespace tine
