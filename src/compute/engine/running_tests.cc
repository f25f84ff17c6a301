#include "compute/engine/running_tests.h"

#include "base/wakeup.h"
#include "base/worker_pool.h"
#include "data/store/memory_blobs.h"
#include "execute/task/cancelled_test.h"
#include "execute/task/coverage_sum.h"
#include "runs/run/cancellations.h"

namespace tine {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

// Below level 11, what a cancelled test leaves is in the input log, and so in memory until the run ends.
constexpr std::uint64_t kMostShownBytesInLog = 32 << 20;
constexpr std::size_t kNodesAskedAtOnce = 32;
// Of the parting looks at all tests together. No reply of a worker's may be over 128 MiB.
constexpr std::uint64_t kMostPartingBytes = 96 << 20;
constexpr auto kPatienceWithCommands = 20s;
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
  const Result<bool> is_cancelled = Cancel(request.number, request.user, save);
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

// With those that are only suspected of having failed, if they have a test.
std::vector<NodeId> RunningTests::ListNodes() {
  const std::vector<NodeId> workers = hooks_.workers();
  std::set<NodeId> all(workers.begin(), workers.end());
  for (const ChildState& child : run_.Observe().children) {
    if (const auto node = child.has_ended ? std::nullopt : run_.FindNodeOfTest(child.number)) all.insert(*node);
  }
  return {all.begin(), all.end()};
}

ShownText::Destination RunningTests::DestinationOf(BlobSink& sink, std::uint64_t room_bytes) const {
  const auto read = [this, failures = std::make_shared<std::map<NodeId, Clock::duration>>()](
                        std::uint32_t test, const ViewOfTest& view, const WholeFile& file,
                        const ShownText::TakeBytes& take) -> Result<> {
    TestLook look{.kind = TestLook::Kind::kRead, .most_bytes = TestLook::kMostBytes, .wholes = {{test, {file}}}};
    while (look.whole_offset < file.contents.size && (*failures)[view.node] < kPatienceWithResults) {
      const Clock::time_point asked = Clock::now();
      ViewsOfTests views = hooks_.look({&view.node, 1}, test, look);
      if (views[test].read.empty()) {
        (*failures)[view.node] += Clock::now() - asked;  // A silent node is not waited for again and again.
        break;
      }
      TRY(take(views[test].read));
      look.whole_offset += views[test].read.size();
    }
    return look.whole_offset == file.contents.size ? Result<>() : Fail(ErrorKind::kNotFound, "its node lacks it");
  };
  return {sink, room_bytes, read};
}

// It has little in memory, and keeps the rest in the store for as long as it lives.
ShownText RunningTests::CopyShown() {
  const MutexLock lock(mutex_);
  return shown_;
}

// The scheduler decides, so no verdict of the test's can be shown from then on. Its new try waits for the log. If this
// lead is lost before that is safe, the next knows of no cancel, and nor has anybody been told of one.
Result<bool> RunningTests::Cancel(std::uint32_t test, const std::string& user, const Save& save) {
  std::optional<LogEntry> entry;
  if (!run_.IsCancelled(test)) {
    const auto has_ended = [&] {
      return hooks_.was_joined(test) || run_.FilesOfChild(test, {}).value_or(std::nullopt);
    };
    if (has_ended()) return false;
    // These come before the parting look, which ends a command.
    const bool is_in_log = hooks_.level < kLevelOfFindings;
    if (is_in_log && CopyShown().BytesShownOf(test) > kMostShownBytesInLog) {
      return Fail(ErrorKind::kBadInput,
                  "more of that test's logs has been shown than a cancel of one test can keep at this run's level; "
                  "cancel the whole run, which keeps it all");
    }
    if (!is_in_log && run_.FindNodeOfTest(test)) TRY(save());
    // This has it commit its logged values, so that a debugger can run it as far. A parting look must not wait for
    // that.
    Look(test, {.kind = TestLook::Kind::kEnds, .most_bytes = kChunkBytes});
    const ViewOfTest parting = std::move(Part(hooks_.look, ListNodes(), test, /*running_tasks=*/1, {})[test]);
    if (parting.has_just_ended) AwaitResult(run_, test, Clock::now() + kPatienceWithResults);
    if (has_ended()) return false;
    Result<Cancellation> left = is_in_log ? LeaveInLog(test, parting) : SaveLeft(test, parting, save);
    if (!left || !run_.CancelTest(test)) {
      const MutexLock lock(mutex_);
      shown_.KeepLeft(test, shown_.NameOf(test), {}, nullptr);
      return left ? Result<bool>(false) : std::unexpected(left.error());
    }
    left->user = user;
    entry = EntryOf(*left);
  }
  TRY(hooks_.log(CancellationChainOf(test), entry));
  return true;
}

// The input log may name only files that any later lead can read.
Result<Cancellation> RunningTests::SaveLeft(std::uint32_t test, const ViewOfTest& parting, const Save& save) {
  const ShownText shown = CopyShown();
  const std::string name = parting.test.empty() ? shown.NameOf(test) : parting.test;
  const std::shared_ptr<BlobSink> sink = hooks_.store.open_sink();
  // The test's result will have another copy.
  const std::uint64_t room_bytes = parting.is_partial() ? hooks_.free_bytes() / 4 : 0;
  Cancellation left{.view = {.test = name}};
  left.files = TRY(shown.WriteFilesOf(test, parting, DestinationOf(*sink, room_bytes)));
  if (left.files.empty()) return left;
  mutex_.lock();
  shown_.KeepLeft(test, name, left.files, sink);
  mutex_.unlock();
  TRY(save());
  return left;
}

Result<Cancellation> RunningTests::LeaveInLog(std::uint32_t test, const ViewOfTest& parting) {
  const ShownText shown = CopyShown();
  MemoryBlobs blobs;
  Cancellation left{.view = {.test = parting.test.empty() ? shown.NameOf(test) : parting.test}};
  for (const auto& [name, file] : TRY(shown.WriteFilesOf(test, parting, {.sink = blobs}))) {
    left.view.files[name] = {file.size, TRY(FileReader(blobs, file).ReadAll())};
  }
  return left;
}

Result<> RunningTests::CheckFailures() {
  const Clock::time_point now = Clock::now();
  if (most_failures_ == 0 || now < next_count_) return {};
  const LedRun::TestCounts counts = run_.CountTests();
  next_count_ = now + (Clock::now() - now) * kPauseToCounting;
  if (counts.failed < most_failures_ || counts.ended >= test_count_) return {};
  return Fail(ErrorKind::kAbort, "it has reached its --max-failures of {}", most_failures_);
}

void RunningTests::TakePartingLooks(const std::stop_token& stop) {
  if (const MutexLock lock(mutex_); test_count_ == 0 || has_parted_) return;
  ViewsOfTests views = Part(hooks_.look, ListNodes(), std::nullopt, run_.progress().running, stop);
  const Clock::time_point give_up = Clock::now() + kPatienceWithResults;
  for (const auto& [test, view] : views) {
    if (view.has_just_ended) AwaitResult(run_, test, give_up, stop);
  }
  KeepParting(std::move(views));
}

ViewsOfTests RunningTests::Part(const LookOn& look, std::span<const NodeId> nodes, std::optional<std::uint32_t> only,
                                std::uint64_t running_tasks, const std::stop_token& stop) {
  const std::uint64_t share = kMostPartingBytes / std::max<std::uint64_t>(running_tasks, 1);
  const TestLook parting{.kind = TestLook::Kind::kParting,
                         .most_bytes = std::min(TestLook::kMostBytes / (only ? 2 : 1), share)};
  const auto is_busy = [](const auto& view) { return view.second.is_busy; };
  ViewsOfTests views;
  const Clock::time_point give_up = Clock::now() + kPatienceWithCommands;
  for (bool is_waiting = true; is_waiting;) {
    ViewsOfTests latest = look(nodes, only, parting);
    is_waiting = std::ranges::any_of(latest, is_busy) && Clock::now() < give_up && Sleep(100ms, stop);
    latest.merge(views);  // Of a node that has fallen silent.
    views = std::move(latest);
  }
  return views;
}

void RunningTests::KeepParting(ViewsOfTests views) {
  // A cancelled test has left what its cancellation says.
  std::erase_if(views, [&](const auto& view) {
    return view.second.test.empty() || view.first >= test_count_ ||
           (run_.IsCancelled(view.first) && hooks_.find_cancellation(view.first));
  });
  const MutexLock lock(mutex_);
  has_parted_ = true;
  for (const auto& [test, view] : *parting_) views[test] = view;
  parting_ = std::make_shared<ViewsOfTests>(std::move(views));
}

bool RunningTests::has_parting() {
  const MutexLock lock(mutex_);
  return !parting_->empty();
}

bool RunningTests::BeginSavingWholeFiles(const Salvage& salvage) {
  std::set<std::uint32_t> ended;
  for (const Salvage::Child& child : salvage.ended) ended.insert(child.task.number());
  std::map<NodeId, TestLook> looks;
  mutex_.lock();
  for (const auto& [test, view] : *parting_) {
    if (hooks_.level < kLevelOfFindings || ended.contains(test) || !view.is_partial()) continue;
    if (!being_saved_.insert(test).second) continue;
    TestLook& look = looks.try_emplace(view.node, TestLook{.kind = TestLook::Kind::kSave}).first->second;
    for (const auto& [name, file] : view.whole) look.wholes[test].push_back(file);
  }
  const bool is_any_saved = !being_saved_.empty();
  mutex_.unlock();
  const std::vector<std::pair<NodeId, TestLook>> asked(looks.begin(), looks.end());
  ForEachInParallel(asked.size(), kNodesAskedAtOnce,
                    [&](std::size_t i) { hooks_.look({&asked[i].first, 1}, std::nullopt, asked[i].second); });
  return is_any_saved;
}

Result<> RunningTests::AddTo(Salvage& salvage, BlobSink& sink, std::uint64_t room_bytes) {
  TRY(AddCancelled(salvage, sink));
  mutex_.lock();
  is_aborted_ = true;
  const std::shared_ptr<const ViewsOfTests> parting = parting_;
  mutex_.unlock();
  return CopyShown().AddTo(salvage, *parting, DestinationOf(sink, room_bytes));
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
    if (left->view.test.empty() || !left->files.empty()) continue;  // Those are among what has been shown.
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
