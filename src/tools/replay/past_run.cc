#include "tools/replay/past_run.h"

#include <algorithm>
#include <set>

#include <unordered_set>

#include "base/check.h"
#include "base/quoted.h"
#include "cluster/config/config.h"
#include "data/store/memory_blobs.h"
#include "data/workspace/recipe.h"
#include "execute/task/coverage_sum.h"
#include "execute/task/task_memory.h"
#include "runs/run/record_builder.h"

namespace tine {
namespace {

constexpr std::uint64_t kWindowBytes = 32 << 20;  // Runners have more while memory is plentiful.

std::filesystem::path SpillFolder() {
  std::error_code error;
  const std::filesystem::path folder = std::filesystem::temp_directory_path(error);
  return error ? "/tmp" : folder;
}

// One that has expired would be made again by executing that very task.
std::optional<FileRef> FindUnexpiredOutput(const SavedRun& saved, const TaskId& task, const std::string& name) {
  const Manifest& manifest = saved.manifest();
  const std::optional<StepNumber> step = saved.StepOf(task);
  const auto file = manifest.record.files.find(name);
  if (manifest.files_expired && !(step && saved.steps()[*step - 1].failure)) return std::nullopt;
  return file == manifest.record.files.end() ? std::nullopt : std::optional(file->second);
}

enum class TextMatch : std::uint8_t { kDiffers, kSomeStreams, kWhole };

// An ancestor may have sent any of the task's streams, as a whole, to another stream, a file or nowhere.
Result<TextMatch> MatchRecordedText(SavedRun& saved, const TaskId& task, std::span<const TextPiece> text,
                                    BlobSource& blobs) {
  HashingSink sink;
  RecordBuilder recorded(blobs, sink);
  const auto add = [&](const TaskId& writer, abi::Stream /*stream*/, ByteView bytes) {
    return recorded.Add({.text = {{writer, abi::Stream::kStdout, Payload{ToBytes(bytes)}}}});
  };
  TRY(ReadText(saved.manifest().record, saved, add, {}, task.Name()));
  constexpr std::size_t kMostStreams = 8;  // A task that has more is left to a whole replay.
  std::map<abi::Stream, unsigned> bits;
  for (const TextPiece& piece : text) {
    bits.try_emplace(piece.stream, 1U << bits.size());
    if (bits.size() > kMostStreams) return TextMatch::kSomeStreams;
  }
  const unsigned all = (1U << bits.size()) - 1;
  for (unsigned shown = all;; --shown) {
    Transcript kept;
    for (const TextPiece& piece : text) {
      if ((shown & bits[piece.stream]) != 0) kept.text.push_back({piece.task, abi::Stream::kStdout, piece.text});
    }
    RecordBuilder replayed(blobs, sink);
    TRY(replayed.Add(kept));
    if (HaveSameOutput(TRY(recorded.SoFar(RunStatus::kOk)), TRY(replayed.SoFar(RunStatus::kOk)))) {
      return shown == all ? TextMatch::kWhole : TextMatch::kSomeStreams;
    }
    if (shown == 0) return TextMatch::kDiffers;
  }
}

// An aborted run keeps what a child sent or appended to the root's files as text, after the rest of its text.
Result<std::vector<TextPiece>> TextAsSalvaged(const TaskId& task, const TaskResult& result, BlobSource& blobs) {
  constexpr auto kAppended = static_cast<abi::Stream>(-1);
  std::vector<TextPiece> text = result.transcript.text;
  std::ranges::stable_partition(text,
                                [](const TextPiece& piece) { return piece.stream == abi::JobStreamOf(piece.stream); });
  for (const auto& [name, file] : result.appended) {
    const FileReader reader(blobs, file.contents, file.maker);
    for (std::uint64_t index = 0; index < file.contents.chunk_count(); ++index) {
      text.push_back({task, kAppended, Payload{TRY(reader.ChunkRef(index))}});
    }
  }
  return text;
}

Result<bool> StartsWith(const FileReader& whole, std::uint64_t whole_bytes, const OutputFile& start,
                        BlobSource& blobs) {
  bool is_same = start.contents.size <= whole_bytes;
  std::uint64_t index = 0;
  TRY(FileReader(blobs, start.contents, start.maker).ForEachChunk([&](ByteView chunk) -> Result<> {
    if (is_same && TRY(whole.ChunkRef(index)).hash != HashBytes(chunk)) {
      is_same = whole_bytes > start.contents.size && AsText(TRY(whole.Chunk(index)).bytes()).starts_with(AsText(chunk));
    }
    ++index;
    return {};
  }));
  return is_same;
}

// A step's digest covers neither the text nor the files of the task that it joins.
Result<ReplayComparison> CompareOutput(SavedRun& saved, const TaskId& task, const TaskResult& result,
                                       BlobSource& blobs) {
  const RunRecord& record = saved.manifest().record;
  const std::string step = saved.StepOf(task) ? DescribeStep(*saved.StepOf(task), task) : "task " + task.ToString();
  TextMatch text = TRY(MatchRecordedText(saved, task, result.transcript.text, blobs));
  bool has_compared_appends = result.appended.empty();
  if ((text != TextMatch::kWhole || !has_compared_appends) && record.status == RunStatus::kAborted) {
    const TextMatch salvaged = TRY(MatchRecordedText(saved, task, TRY(TextAsSalvaged(task, result, blobs)), blobs));
    text = std::max(text, salvaged);
    has_compared_appends |= salvaged == TextMatch::kWhole;
  }
  if (text == TextMatch::kDiffers) {
    return ReplayComparison{fmt::format("{} differs from the record in the text that was printed", step)};
  }
  std::vector<std::string> left_out;
  if (text == TextMatch::kSomeStreams) left_out.emplace_back("text that the record does not have under this task");
  if (!has_compared_appends) left_out.push_back("what it appended to " + Quoted(result.appended.begin()->first));
  std::optional<std::string> unmatched;
  for (const auto& [name, file] : result.files) {
    const auto recorded = record.files.find(name);
    if (IsCoverageWork(name) || (recorded != record.files.end() && recorded->second == file.contents)) continue;
    // Later tasks may have appended to it.
    const bool is_recorded = recorded != record.files.end();
    if (is_recorded && TRY(StartsWith(FileReader(saved, recorded->second), recorded->second.size, file, blobs)))
      continue;
    // After a conflict, the record may have another task's file of the same name.
    if (is_recorded && record.status != RunStatus::kConflict) {
      return ReplayComparison{fmt::format("{} differs from the record in the file {}", step, Quoted(name))};
    }
    if (!unmatched) unmatched = name;
  }
  if (unmatched)
    left_out.push_back("files that the record does not have from this task, such as " + Quoted(*unmatched));
  ReplayComparison comparison;
  for (const std::string& what : left_out) {
    comparison.omissions.push_back(
        fmt::format("not compared: {}; leave out --task to compare all that the run kept", what));
  }
  return comparison;
}

}  // namespace

struct PastRun::State {
  State(SavedRun& run, std::stop_token stop, std::optional<std::uint64_t> most_bytes)
      : saved(run), caller{std::move(stop)}, trail(run.trail(), run.manifest().trail), memory_bytes(most_bytes) {}
  State(SavedRun& run, const Trail& files, std::shared_ptr<BlobSource> source)
      : saved(run), trail_source(std::move(source)), trail(*trail_source, files) {}
  PastHost::Past past() { return {saved, log, trail, *run_cache, *executions, *executions}; }
  PastHost::Past past_apart() { return {saved, log, trail, *run_cache, *executions_apart, *executions}; }

  SavedRun& saved;
  const Executions::Caller caller;
  const std::shared_ptr<BlobSource> trail_source;
  TrailReader trail;
  GivenLog log;
  const std::optional<std::uint64_t> memory_bytes;
  Cache cache{memory_bytes.value_or(*NodeResources().OnThisHost()->memory_bytes), SpillFolder()};
  std::unique_ptr<RunCache> run_cache;
  std::optional<RunContext> context;
  std::atomic<bool> has_spared_before = false;
  Ref first_snapshot;
  std::optional<Executions> executions;
  std::optional<Executions> executions_apart;
  std::optional<PastBlobs> blobs;
};

Result<std::unique_ptr<PastRun>> PastRun::Open(SavedRun& saved, std::stop_token stop,
                                               std::optional<std::uint64_t> memory_bytes) {
  return Open(std::make_unique<State>(saved, std::move(stop), memory_bytes));
}

Result<std::unique_ptr<PastRun>> PastRun::Open(SavedRun& saved, const Trail& trail,
                                               std::shared_ptr<BlobSource> source) {
  return Open(std::make_unique<State>(saved, trail, std::move(source)));
}

Result<std::unique_ptr<PastRun>> PastRun::Open(std::unique_ptr<State> state) {
  SavedRun& saved = state->saved;
  const Manifest& manifest = saved.manifest();
  state->log = TRY(saved.Explained(manifest.input_log, GivenLog::Load(saved, manifest.input_log)));
  state->run_cache = TRY(state->cache.OpenRun(manifest.id));
  auto program = TRY(Program::Load(TRY(saved.Read(manifest.spec.job.program))));
  RunContext& context = state->context.emplace(manifest.spec.job, std::move(program), *state->run_cache, kWindowBytes);
  context.saved_output = [&s = *state](const TaskId& task, const std::string& name) {
    const std::optional<FileRef> file = FindUnexpiredOutput(s.saved, task, name);
    if (file) s.has_spared_before = true;
    return file;
  };
  state->executions.emplace(saved, context, state->trail.ReadJournal(),
                            [&s = *state](const TaskId& task, const Executions::Caller& caller) {
                              return std::make_unique<PastHost>(s.past(), task, caller);
                            });
  state->blobs.emplace(saved, state->trail, *state->run_cache, *state->executions, state->caller);

  PastHost host(state->past(), TaskId::Root(), state->caller);
  AttemptBlobs root_blobs(*state->run_cache);
  root_blobs.Begin(TaskId::Root(), host);
  SnapshotTrees trees(root_blobs);
  state->first_snapshot = TRY(InitialSnapshot(*context.program, trees, root_blobs));
  return std::unique_ptr<PastRun>(new PastRun(std::move(state)));
}

PastRun::PastRun(std::unique_ptr<State> state) : state_(std::move(state)) {}
PastRun::~PastRun() {
  if (state_->executions_apart) state_->executions_apart->Stop();
  state_->executions->Stop();
}

SavedRun& PastRun::saved() const { return state_->saved; }
const RunContext& PastRun::context() const { return *state_->context; }
const Ref& PastRun::first_snapshot() const { return state_->first_snapshot; }
BlobSource& PastRun::blobs() const { return *state_->blobs; }
bool PastRun::has_spared_before() const { return state_->has_spared_before; }
const GivenLog& PastRun::log() const { return state_->log; }

Result<TaskSpec> PastRun::Reach(const TaskId& task) { return state_->executions->SpecOf(task, state_->caller); }

Result<TaskSpec> PastRun::Reach(const TaskId& task, std::stop_token stop) {
  return state_->executions->SpecOf(task, {std::move(stop)});
}

std::unique_ptr<PastHost> PastRun::HostFor(const TaskId& task, std::stop_token stop, PastHost::OnEvent on_event) {
  return std::make_unique<PastHost>(state_->past(), task, Executions::Caller{std::move(stop)}, std::move(on_event));
}

std::unique_ptr<TaskHost> PastRun::HostApartFor(const TaskId& task, std::stop_token stop) {
  if (state_->executions_apart) state_->executions_apart->Stop();
  const auto make_host = [&s = *state_](const TaskId& each, const Executions::Caller& caller) {
    return std::make_unique<PastHost>(s.past_apart(), each, caller);
  };
  state_->executions_apart.emplace(saved(), context(), task, make_host);
  return make_host(task, {std::move(stop)});
}

Result<std::vector<TaskEvent>> PastRun::EventsThroughJoinOf(const TaskId& child) {
  return state_->executions->JournalThroughJoinOf(child, state_->caller);
}

Result<> PastRun::AwaitJoinOf(const TaskId& child) { return state_->executions->AwaitJoinOf(child, state_->caller); }

Result<> PastRun::AwaitJoinOf(const TaskId& child, std::stop_token stop) {
  return state_->executions->AwaitJoinOf(child, {std::move(stop)});
}

Result<std::shared_ptr<const TaskResult>> PastRun::Execute(const TaskId& task) {
  return state_->executions->Execute(task, state_->caller);
}

void PastRun::ExecuteSoon(const TaskId& task) { state_->executions->Wish(task); }

void PastRun::Ration(std::size_t count, TaskId exempt) { state_->executions->Ration(count, std::move(exempt)); }
bool PastRun::EndRation() { return state_->executions->EndRation(); }

Result<> PastRun::ChargeForSnapshot(const TaskId& task) {
  std::set<TaskId> makers;
  std::unordered_set<Hash> described;
  const auto note = [&](const Ref& ref, std::size_t /*size_bytes*/, bool is_description) {
    if (is_description) return described.insert(ref.hash).second;
    if (!ref.origin.empty() && !context().cache.Contains(ref.hash) && !state_->trail.Has(ref.hash)) {
      makers.insert(ref.origin);
    }
    return true;
  };
  TRY(SnapshotTrees::Walk(blobs(), TRY(Reach(task)).fork->snapshot,
                          [&](const Leaf& leaf, bool is_node) -> Result<bool> {
                            if (!is_node) TRY(ForEachIngredient(blobs(), leaf, note));
                            return true;
                          }));
  return state_->executions->Charge(std::vector(makers.begin(), makers.end()));
}

Result<ReplayComparison> PastRun::VerifyUnjoined(const Leftover& child) {
  const TaskId task = TaskId::Root().Child(child.first);
  const std::shared_ptr<const TaskResult> result = TRY(Execute(task));
  // An abort also fails a child for a file that another one has made.
  const bool had_failed = child.verdict == Leftover::Verdict::kFailed;
  if (!child.reason.starts_with("conflict") &&
      (had_failed != (result->outcome == Outcome::kFailed) || !result->reason.starts_with(child.reason))) {
    return ReplayComparison{fmt::format("task {} differs from the record in its verdict", task.ToString())};
  }
  return CompareOutput(saved(), task, *result, blobs());
}

Result<ReplayComparison> PastRun::Verify(const TaskId& task, StepNumber last) {
  Executions& executions = *state_->executions;
  const auto execute = [&]() -> Result<ReplayComparison> {
    for (const Step& step : std::span(saved().steps()).first(last)) {
      std::shared_ptr<const TaskResult> result;
      if (step.task == task) result = TRY(executions.Execute(task, state_->caller));
      if (task.Contains(step.task)) TRY(executions.AwaitJoinOf(step.task, state_->caller));
      if (result) return CompareOutput(saved(), task, *result, blobs());
    }
    return ReplayComparison();
  };
  const Result<ReplayComparison> difference = execute();
  return !difference && executions.mismatch() ? ReplayComparison{executions.mismatch()} : difference;
}

}  // namespace tine
