#include "compute/engine/running_tests.h"

#include "base/wakeup.h"
#include "execute/task/coverage_sum.h"
#include "runs/run/cancellations.h"

namespace tine {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

// It stays in the memory of the lead and of the log's replicas until the run ends.
constexpr std::uint64_t kMostBytesOfCancelled = 4 << 20;
// Of the parting looks at all tests together. No reply of a worker's may be over 128 MiB.
constexpr std::uint64_t kMostPartingBytes = 96 << 20;
constexpr auto kPatienceWithWholeFiles = 20s;
constexpr auto kPatienceWithResults = 5s;
constexpr std::uint64_t kBytesAhead = 2 * TestLook::kMostBytes;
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

// See StoppedTests::NoteEnded.
bool HasJustEnded(const ViewOfTest& view) { return view.test.empty(); }

void AwaitResult(const LedRun& run, std::uint32_t test, Clock::time_point give_up, const std::stop_token& stop = {}) {
  while (run.FindNodeOfTest(test) && Clock::now() < give_up && Sleep(2ms, stop)) continue;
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
  Result<std::optional<ShownText::Version>> version = NoteShown(test, look, view);
  if (!version && version.error().kind != ErrorKind::kAbort) return std::unexpected(version.error());
  if (version && !*version) return TestReply{std::move(view)};
  if (version) TRY(LookAhead(test, look, view, **version));
  const Result<> saved = version ? save() : Fail(ErrorKind::kUnavailable, "{}", version.error().message);
  const MutexLock lock(mutex_);
  if (saved) shown_.NoteSaved(test, **version);
  if (!saved && !shown_.KeepSaved(test, look, view)) return std::unexpected(saved.error());
  return TestReply{std::move(view)};
}

// So that a reader who is far behind need not wait for a save at each piece.
Result<> RunningTests::LookAhead(std::uint32_t test, const TestLook& look, const ViewOfTest& view,
                                 ShownText::Version& version) {
  for (const auto& [name, offset] : look.offsets) {
    const auto part = view.files.find(name);
    if (part == view.files.end()) continue;
    const std::uint64_t far_enough = std::min(part->second.file_bytes, offset + kBytesAhead);
    for (std::uint64_t gap = offset; true;) {
      mutex_.lock();
      const std::uint64_t earlier = std::exchange(gap, shown_.FindGap(test, name, gap));
      const bool has_memory = shown_.bytes_in_memory() < kBytesAhead;
      mutex_.unlock();
      if (gap == earlier || gap >= far_enough || !has_memory) break;
      const TestLook ahead{.offsets = {{name, gap}}, .most_bytes = std::min(far_enough - gap, TestLook::kMostBytes)};
      const std::optional<ViewOfTest> more = Look(test, ahead);
      const auto noted = more ? NoteShown(test, ahead, *more) : std::nullopt;
      if (!noted && noted.error().kind != ErrorKind::kAbort) return std::unexpected(noted.error());
      if (noted && *noted) version = **noted;
    }
  }
  return {};
}

// kAbort if the disk has no room for more.
Result<std::optional<ShownText::Version>> RunningTests::NoteShown(std::uint32_t test, const TestLook& look,
                                                                  const ViewOfTest& view) {
  const auto has_bytes = [](const auto& file) { return !file.second.bytes.empty(); };
  mutex_.lock();
  const std::uint64_t shown_bytes = shown_.size_bytes();
  mutex_.unlock();
  // The last of these may have to ask other nodes.
  const bool lacks_room = shown_bytes > TestLook::kMostBytes && std::ranges::any_of(view.files, has_bytes) &&
                          shown_bytes > hooks_.free_bytes() / 2;
  const MutexLock lock(mutex_);
  // What the test leaves may have been settled since the view was taken.
  if (is_aborted_ || cancelling_ == test || run_.IsCancelled(test)) {
    return Fail(ErrorKind::kUnavailable, "the test is being stopped");
  }
  if (lacks_room) {
    return Fail(ErrorKind::kAbort, "there is no room to save more of the running tests' text, so it is not shown");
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
    TRY(Complete(test, ViewOfTest()));  // Before the look, which ends a command.
    // This has it commit its logged values, so that a debugger can run it as far. A parting look must not wait for
    // that.
    Look(test, {.kind = TestLook::Kind::kEnds, .most_bytes = kChunkBytes});
    const TestLook look{.kind = TestLook::Kind::kParting, .most_bytes = kMostBytesOfCancelled};
    std::optional<ViewOfTest> parting = Look(test, look);
    if (parting && HasJustEnded(*parting)) AwaitResult(run_, test, Clock::now() + kPatienceWithResults);
    Cancellation left = TRY(Complete(test, std::move(parting).value_or(ViewOfTest())));
    left.user = user;
    entry = EntryOf(left);
    if (!run_.CancelTest(test)) return false;
  }
  TRY(hooks_.log(CancellationChainOf(test), entry));
  return true;
}

Result<Cancellation> RunningTests::Complete(std::uint32_t test, ViewOfTest parting) {
  const MutexLock lock(mutex_);
  Result<Cancellation> left = shown_.Complete(test, std::move(parting), hooks_.level >= kLevelOfFindings);
  if (left || left.error().kind != ErrorKind::kBadInput) return left;
  return Fail(ErrorKind::kBadInput,
              "more of that test's logs has been shown than a cancel of one test can keep; cancel the whole run, which "
              "keeps it all");
}

Result<> RunningTests::CheckFailures() {
  const Clock::time_point now = Clock::now();
  if (most_failures_ == 0 || now < next_count_) return {};
  const LedRun::TestCounts counts = run_.CountTests();
  next_count_ = now + (Clock::now() - now) * kPauseToCounting;
  if (counts.failed < most_failures_ || counts.ended >= test_count_) return {};
  return Fail(ErrorKind::kAbort, "it has reached its --max-failures of {}", most_failures_);
}

void RunningTests::TakePartingLooks(std::span<const NodeId> nodes, const std::stop_token& stop) {
  if (const MutexLock lock(mutex_); test_count_ == 0 || has_parted_) return;
  // Also those that are only suspected of having failed, if they have a test.
  std::set<NodeId> all(nodes.begin(), nodes.end());
  for (const ChildState& child : run_.Observe().children) {
    if (const auto node = child.has_ended ? std::nullopt : run_.FindNodeOfTest(child.number)) all.insert(*node);
  }
  ViewsOfTests views =
      Part(hooks_.look, std::vector(all.begin(), all.end()), run_.progress().running, hooks_.level, stop);
  const Clock::time_point give_up = Clock::now() + kPatienceWithResults;
  for (const auto& [test, view] : views) {
    if (HasJustEnded(view)) AwaitResult(run_, test, give_up, stop);
  }
  KeepParting(std::move(views));
}

// The first look is quick, and needs no disk. So it is what a test leaves if its whole files cannot be saved.
ViewsOfTests RunningTests::Part(const LookOn& look, std::span<const NodeId> nodes, std::uint64_t running_tasks,
                                Level level, const std::stop_token& stop) {
  const std::uint64_t share = kMostPartingBytes / std::max<std::uint64_t>(running_tasks, 1);
  ViewsOfTests views = look(nodes, std::nullopt,
                            {.kind = TestLook::Kind::kParting, .most_bytes = std::min(TestLook::kMostBytes, share)});
  const auto is_partial = [](const auto& view) { return view.second.is_partial; };
  if (level < kLevelOfFindings || std::ranges::none_of(views, is_partial)) return views;
  const Clock::time_point give_up = Clock::now() + kPatienceWithWholeFiles;
  for (bool is_waiting = true; is_waiting;) {
    ViewsOfTests wholes = look(nodes, std::nullopt, {.kind = TestLook::Kind::kWhole});
    for (auto& [test, view] : wholes) {
      if (views.contains(test) && views[test].test == view.test) views[test].whole = std::move(view.whole);
    }
    is_waiting = std::ranges::any_of(wholes, is_partial) && Clock::now() < give_up && Sleep(100ms, stop);
  }
  return views;
}

void RunningTests::KeepParting(ViewsOfTests views) {
  std::erase_if(views, [](const auto& view) { return HasJustEnded(view.second); });
  const MutexLock lock(mutex_);
  has_parted_ = true;
  parting_.merge(views);
}

bool RunningTests::has_parting() {
  const MutexLock lock(mutex_);
  return !parting_.empty();
}

bool RunningTests::has_whole_files() {
  const MutexLock lock(mutex_);
  return std::ranges::any_of(parting_, [](const auto& view) { return !view.second.whole.empty(); });
}

Result<> RunningTests::AddTo(Salvage& salvage, ShownText::Destination to) {
  TRY(AddCancelled(salvage, to.sink));
  const MutexLock lock(mutex_);
  is_aborted_ = true;
  parting_.erase(parting_.lower_bound(test_count_), parting_.end());
  return shown_.AddTo(salvage, parting_, to);
}

Result<> RunningTests::AddCancelled(Salvage& salvage, BlobSink& sink) {
  schedule::Indexes ended;
  for (const Salvage::Child& child : salvage.ended) ended.add(TaskId::FirstTryOf(child.task.number()));
  std::vector<Leftover> cancelled;
  schedule::Indexes numbers;
  for (std::uint32_t test = 0; test < test_count_; ++test) {
    if (!run_.IsCancelled(test) || boost::icl::contains(ended, test)) continue;
    const std::optional<Cancellation> left = hooks_.find_cancellation(test);
    if (!left) continue;
    numbers.add(test);
    cancelled.push_back({test, 1, Leftover::Verdict::kUnfinished, std::string(kCancelledBy) + left->user});
    if (left->view.test.empty()) continue;
    std::map<std::string, OutputFile> files;
    TRY(AddFilesOf(*left, left->view.test, TaskId::Root().Child(test), sink, files));
    for (const auto& [name, file] : files) salvage.packed.unpacked.insert(file.contents);
    salvage.files_of_unfinished.merge(files);
  }
  for (const Leftover& range : std::exchange(salvage.unfinished, std::move(cancelled))) {
    for (const schedule::Interval& rest :
         schedule::Indexes(schedule::Interval(range.first, range.first + range.count)) - numbers) {
      salvage.unfinished.push_back({rest.lower(), rest.upper() - rest.lower(), range.verdict, range.reason});
    }
  }
  return {};
}

}  // namespace tine
