#include "compute/engine/running_tests.h"

#include "data/store/blobs_over.h"
#include "execute/task/cancelled_test.h"
#include "execute/task/coverage_sum.h"
#include "runs/run/cancellations.h"

namespace tine {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

// It stays in the memory of the lead and of the log's replicas until the run ends.
constexpr std::uint64_t kMostBytesOfCancelled = 4 << 20;
// All that pass through the lead's memory at an abort. No reply of a worker's may be over 128 MiB.
constexpr std::uint64_t kMostPartingBytes = 96 << 20;
constexpr int kPauseToCounting = 50;

Result<TestReply> LookAtEnded(LedRun& run, std::uint32_t test, const TestLook& look) {
  const auto child = look.kind == TestLook::Kind::kOnward ? TRY(run.FilesOfChild(test, {})) : std::nullopt;
  if (!child) return TestReply();
  ViewOfTest view;
  for (const auto& [path, file] : child->files) {
    if (IsCoverageWork(path)) continue;
    const std::size_t slash = path.find('/');  // A test's name has none.
    const auto wanted = look.offsets.find(path.substr(slash + 1));
    if (slash == std::string::npos || wanted == look.offsets.end()) continue;
    const std::uint64_t size = file.contents.size;
    const std::uint64_t offset = std::min(wanted->second, size);
    const FileReader reader(*child->blobs, file.contents, file.maker);
    view.test = path.substr(0, slash);
    view.files[wanted->first] = {
        size, TRY(reader.ReadRange(offset, std::min(size - offset, look.most_bytes / look.offsets.size())))};
  }
  return TestReply{.view = std::move(view), .has_ended = true};
}

}  // namespace

RunningTests::RunningTests(LedRun& run, const RunSpec& spec, Hooks hooks)
    : run_(run),
      test_count_(spec.test_count),
      most_failures_(spec.most_failures),
      has_given_log_(spec.given_log.has_value()),
      hooks_(std::move(hooks)) {}

Result<TestReply> RunningTests::Serve(const TestRequest& request) {
  if (request.number >= test_count_) return Fail(ErrorKind::kBadInput, "the run has no test 0.{}", request.number);
  switch (request.kind) {
    case TestRequest::Kind::kLook:
      if (std::optional<ViewOfTest> view = Look(request.number, request.look)) return TestReply{std::move(view)};
      return LookAtEnded(run_, request.number, request.look);
    case TestRequest::Kind::kInputLog:
      return TestReply{.input_log = TRY(hooks_.read_log(request.number))};
    case TestRequest::Kind::kCancel:
      break;
  }
  if (has_given_log_) {
    return Fail(ErrorKind::kBadInput, "a run with --input-log can log nothing new, so only all of it can be cancelled");
  }
  if (const MutexLock lock(mutex_); std::exchange(is_cancelling_, true)) {
    return Fail(ErrorKind::kUnavailable, "another of its tests is being cancelled");
  }
  const Result<bool> is_cancelled = Cancel(request.number, request.user);
  const MutexLock lock(mutex_);
  is_cancelling_ = false;
  return TestReply{.is_cancelled = TRY(is_cancelled)};
}

std::optional<ViewOfTest> RunningTests::Look(std::uint32_t test, const TestLook& look) {
  const std::optional<NodeId> node = run_.IsCancelled(test) ? std::nullopt : run_.FindNodeOfTest(test);
  ViewsOfTests views = node ? hooks_.look({&*node, 1}, test, look) : ViewsOfTests();
  const auto view = views.find(test);
  return view == views.end() ? std::nullopt : std::optional(std::move(view->second));
}

// The scheduler decides, so no verdict of the test's can be shown from then on. Its new try waits for the log. If this
// lead is lost before that is safe, the next knows of no cancel, and nor has anybody been told of one.
Result<bool> RunningTests::Cancel(std::uint32_t test, const std::string& user) {
  std::optional<LogEntry> entry;
  if (!run_.IsCancelled(test)) {
    if (hooks_.was_joined(test)) return false;
    const TestLook look{.kind = TestLook::Kind::kParting, .most_bytes = kMostBytesOfCancelled};
    entry = EntryOf({user, Look(test, look).value_or(ViewOfTest())});
    if (!run_.CancelTest(test)) return false;
  }
  TRY(hooks_.log(CancellationChainOf(test), entry));
  return true;
}

Result<> RunningTests::CheckFailures() {
  const Clock::time_point now = Clock::now();
  if (most_failures_ == 0 || now < next_count_) return {};
  const LedRun::TestCounts counts = run_.CountTests();
  next_count_ = now + (Clock::now() - now) * kPauseToCounting;
  if (counts.failed < most_failures_ || counts.ended >= test_count_) return {};
  return Fail(ErrorKind::kAbort, "it has reached its --max-failures of {}", most_failures_);
}

void RunningTests::TakePartingLooks(std::span<const NodeId> nodes) {
  if (test_count_ > 0) KeepParting(hooks_.look(nodes, std::nullopt, PartingLook(run_.progress().running)));
}

TestLook RunningTests::PartingLook(std::uint64_t running_tasks) {
  return {.kind = TestLook::Kind::kParting,
          .most_bytes = std::min(TestLook::kMostBytes, kMostPartingBytes / std::max<std::uint64_t>(running_tasks, 1))};
}

void RunningTests::KeepParting(ViewsOfTests views) {
  const MutexLock lock(mutex_);
  parting_.merge(views);
}

Result<> RunningTests::AddTo(Salvage& salvage) {
  const MutexLock lock(mutex_);
  if (parting_.empty()) return {};
  std::set<std::uint32_t> ended;
  for (const Salvage::Child& child : salvage.ended) ended.insert(child.task.number());
  auto blobs = std::make_unique<BlobsOver>(std::move(salvage.blobs));
  BlobSink& sink = *blobs;
  salvage.blobs = std::move(blobs);
  for (const auto& [test, view] : parting_) {
    if (test >= test_count_ || ended.contains(test)) continue;
    TRY(AddFilesOfView(view, TaskId::Root().Child(test), sink, salvage.files_of_unfinished));
  }
  return {};
}

}  // namespace tine
