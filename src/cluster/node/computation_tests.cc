// The part of Computation that serves requests about single tests.
#include "cluster/node/computation_tests.h"

#include "cluster/catalog/messages.h"
#include "cluster/node/computation.h"
#include "compute/engine/child_states.h"

namespace tine {

bool HasEveryTestEnded(const RunEntry& run) { return run.verification && run.verification->first_answer; }

ViewsOfTests LookAtTestsOn(Peers& peers, RunId run, std::span<const NodeId> nodes, std::optional<std::uint32_t> only,
                           const TestLook& look) {
  const auto size_of = [](const ViewOfTest& view) {
    std::pair<std::uint64_t, std::uint64_t> shown_and_all;
    for (const auto& [name, part] : view.files) {
      shown_and_all.first += part.bytes.size();
      shown_and_all.second += part.file_bytes;
    }
    for (const auto& [name, file] : view.whole) shown_and_all.first += file.size;
    return shown_and_all;
  };
  ViewsOfTests all;
  for (Result<ViewsOfTests>& views : Errand(peers).AskAll(nodes, LookAtTests{run, only, look})) {
    if (!views) continue;
    // Of a test and its backup, the one that has got further.
    for (auto& [test, view] : *views) {
      if (!all.contains(test) || size_of(all[test]) < size_of(view)) all[test] = std::move(view);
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
          .log = std::bind_front(&LeadLog::BeginChain, log_.get()),
          .read_log = std::bind_front(&LeadLog::SaveLogOfTest, log_.get()),
          .find_cancellation = std::bind_front(&LeadLog::FindCancellation, log_.get()),
          .store = {[this] { return std::make_shared<Hold>(catalog_.vault); }, &catalog_.vault},
          .free_bytes = least_free_bytes,
          .level = entry().level,
          .was_joined = [this](std::uint32_t test) {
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
