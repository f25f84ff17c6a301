#include "compute/engine/running_tests.h"

#include "execute/task/coverage_sum.h"
#include "runs/run/cancellations.h"

namespace tine {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

// It stays in the memory of the lead and of the log's replicas until the run ends.
constexpr std::uint64_t kMostBytesOfCancelled = 4 << 20;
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

Result<TestReply> RunningTests::Serve(const TestRequest& request, const Save& save) {
  if (request.number >= test_count_) return Fail(ErrorKind::kBadInput, "the run has no test 0.{}", request.number);
  switch (request.kind) {
    case TestRequest::Kind::kLook:
      if (std::optional<ViewOfTest> view = Look(request.number, request.look)) {
        return Show(request.number, request.look, *std::move(view), save);
      }
      return LookAtEnded(run_, request.number, request.look);
    case TestRequest::Kind::kInputLog:
      return TestReply{.input_log = TRY(hooks_.read_log(request.number))};
    case TestRequest::Kind::kCancel:
      break;
  }
  if (has_given_log_) {
    return Fail(ErrorKind::kBadInput, "a run with --input-log can log nothing new, so only all of it can be cancelled");
  }
  if (const MutexLock lock(mutex_); cancelling_) {
    return Fail(ErrorKind::kUnavailable, "another of its tests is being cancelled");
  } else {
    cancelling_ = request.number;
  }
  const Result<bool> is_cancelled = Cancel(request.number, request.user);
  const MutexLock lock(mutex_);
  cancelling_.reset();
  return TestReply{.is_cancelled = TRY(is_cancelled)};
}

std::optional<ViewOfTest> RunningTests::Look(std::uint32_t test, const TestLook& look) {
  const std::optional<NodeId> node = run_.IsCancelled(test) ? std::nullopt : run_.FindNodeOfTest(test);
  ViewsOfTests views = node ? hooks_.look({&*node, 1}, test, look) : ViewsOfTests();
  const auto view = views.find(test);
  return view == views.end() ? std::nullopt : std::optional(std::move(view->second));
}

Result<TestReply> RunningTests::Show(std::uint32_t test, const TestLook& look, ViewOfTest view, const Save& save) {
  // With the end of a long log at hand, its middle is never kept, so a reader of that need not wait for saves.
  constexpr std::uint64_t kEndBytes = TestLook::kMostBytes / 2;
  for (const auto& [name, offset] : look.offsets) {
    const auto part = view.files.find(name);
    if (part == view.files.end() || part->second.bytes.empty()) continue;
    const std::uint64_t end = offset + part->second.bytes.size();
    if (part->second.file_bytes < end + TestLook::kMostBytes) continue;
    if (const MutexLock lock(mutex_); shown_.EndOf(test, name) >= end + kEndBytes) continue;
    const TestLook ahead{.offsets = {{name, part->second.file_bytes - kEndBytes}}, .most_bytes = kEndBytes};
    if (const std::optional<ViewOfTest> last = Look(test, ahead)) TRY(NoteShown(test, ahead, *last));
  }
  if (const std::optional<ShownText::Version> version = TRY(NoteShown(test, look, view))) {
    const Result<> saved = save();
    const MutexLock lock(mutex_);
    if (saved) shown_.NoteSaved(test, *version);
    if (!saved && !shown_.KeepSaved(test, look, view)) return std::unexpected(saved.error());
  }
  return TestReply{std::move(view)};
}

Result<std::optional<ShownText::Version>> RunningTests::NoteShown(std::uint32_t test, const TestLook& look,
                                                                  const ViewOfTest& view) {
  const MutexLock lock(mutex_);
  // What the test leaves may have been settled since the view was taken.
  if (is_aborted_ || cancelling_ == test || run_.IsCancelled(test)) {
    return Fail(ErrorKind::kUnavailable, "the test is being stopped");
  }
  return shown_.Add(test, look, view);
}

Result<> RunningTests::LoadShown(std::span<const ShownPiece> pieces, BlobSource& source) {
  const MutexLock lock(mutex_);
  return shown_.Load(pieces, source);
}

Result<std::vector<ShownPiece>> RunningTests::WriteShown(const schedule::Indexes& saved_tests, BlobSink& sink) {
  const MutexLock lock(mutex_);
  return shown_.Write(saved_tests, sink);
}

// The scheduler decides, so no verdict of the test's can be shown from then on. Its new try waits for the log. If this
// lead is lost before that is safe, the next knows of no cancel, and nor has anybody been told of one.
Result<bool> RunningTests::Cancel(std::uint32_t test, const std::string& user) {
  std::optional<LogEntry> entry;
  if (!run_.IsCancelled(test)) {
    if (hooks_.was_joined(test)) return false;
    const TestLook look{.kind = TestLook::Kind::kParting, .most_bytes = kMostBytesOfCancelled};
    ViewOfTest left = Look(test, look).value_or(ViewOfTest());
    mutex_.lock();
    left = shown_.Complete(test, std::move(left), look.most_bytes);
    mutex_.unlock();
    entry = EntryOf({user, std::move(left)});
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
  return {
      .kind = TestLook::Kind::kParting,
      .most_bytes = std::min(TestLook::kMostBytes, ShownText::kMostBytes / std::max<std::uint64_t>(running_tasks, 1))};
}

void RunningTests::KeepParting(ViewsOfTests views) {
  const MutexLock lock(mutex_);
  parting_.merge(views);
}

bool RunningTests::has_parting() {
  const MutexLock lock(mutex_);
  return !parting_.empty();
}

Result<> RunningTests::AddTo(Salvage& salvage) {
  const MutexLock lock(mutex_);
  is_aborted_ = true;
  parting_.erase(parting_.lower_bound(test_count_), parting_.end());
  return shown_.AddTo(salvage, parting_);
}

}  // namespace tine
