#include "compute/schedule/testing/model_task.h"

#include <random>

namespace tine::schedule::testing {
namespace {

constexpr std::uint64_t kKilobyte = 1000;
constexpr std::uint32_t kSavedBlobs = 4;
constexpr std::uint32_t kFirstJoined = 2;  // In a random program, the children before this are endless.

Bytes SavedBlob(std::uint32_t number) { return Encode(std::string("saved"), number % kSavedBlobs); }

Answer RunSerially(const ModelProgram& program, const ModelClock& clock, const TaskSpec& spec, BlobMap& blobs) {
  ModelTask task(program, spec);
  std::map<std::uint32_t, std::shared_ptr<const ForkSpec>> forks;
  std::map<std::uint32_t, std::vector<Range>> grants;
  while (true) {
    const ModelTask::Request request = task.Next(blobs);
    if (const auto* ending = std::get_if<Ending>(&request)) return std::get<Answer>(*ending);
    if (const auto* fork = std::get_if<std::shared_ptr<const ForkSpec>>(&request)) {
      forks[(*fork)->first_child] = *fork;
    } else if (const auto* grant = std::get_if<ModelTask::Grant>(&request)) {
      grants[grant->first_child + grant->index].push_back(grant->range);
    } else if (const auto* join = std::get_if<Join>(&request)) {
      const TaskSpec child{forks[join->first_child], join->index, grants[join->first_child + join->index]};
      task.Deliver({RunSerially(program, clock, child, blobs)});
    } else if (const auto* reading = std::get_if<ClockReading>(&request)) {
      task.Deliver(clock(*reading));
    }
  }
}

std::unordered_map<Hash, std::uint64_t>& Sizes() {
  static std::unordered_map<Hash, std::uint64_t> sizes;
  return sizes;
}

}  // namespace

std::uint64_t SizeOfBlob(const Hash& hash) { return Sizes().at(hash); }

ModelProgram ByDepth(std::vector<Script> scripts) {
  return [scripts](const TaskId& task) { return scripts.at(task.depth()); };
}

ModelProgram FlatProgram(std::uint32_t children, std::uint32_t milliseconds) {
  return ByDepth({{{Op::kFork, children}, {Op::kJoin}}, {{Op::kCompute, milliseconds}}});
}

ModelProgram RandomProgram(std::uint64_t seed, std::uint32_t widest_fork) {
  return [=](const TaskId& task) -> Script {
    std::mt19937_64 random(std::to_underlying(FingerprintOf(Encode(seed, task))));
    const auto below = [&](std::uint32_t bound) { return static_cast<std::uint32_t>(random() % bound); };
    if (!task.is_root() && task.number() < kFirstJoined) {
      Script endless{{Op::kCompute, below(300)}, {Op::kRead}, {Op::kRead}, {Op::kWrite}, {Op::kSpin}};
      if (task.depth() < 5 && below(2) == 0) endless.insert(endless.end() - 1, {{Op::kFork, 2}, {Op::kJoin}});
      return endless;
    }
    const bool forks = task.is_root() || (task.depth() < 3 && below(5) == 0);
    Script script{{Op::kReadSaved, below(kSavedBlobs)}, {Op::kRead}, {Op::kWrite}};
    if (forks) script.push_back({Op::kFork, kFirstJoined});
    if (forks && below(3) != 0) script.push_back({Op::kAbandon});
    for (std::uint32_t rounds = forks ? 1 + below(3) : 0; rounds > 0; --rounds) {
      script.insert(script.end(),
                    {{Op::kFork, 1 + below(task.is_root() ? widest_fork : 4)}, {Op::kCompute, below(20)}});
      script.insert(script.end(), {{Op::kJoin}, {Op::kRead}, {Op::kWrite}});
      if (!task.is_root() && below(8) == 0) script.push_back({Op::kNeedHeap});
    }
    if (!task.is_root() && below(20) == 0) script.push_back({Op::kNeedHeap});
    script.insert(script.end(), {{Op::kCompute, below(1U << below(11))}, {Op::kRead}, {Op::kWrite}});
    return script;
  };
}

ModelProgram WithLoggedCalls(ModelProgram program) {
  return [program = std::move(program)](const TaskId& task) {
    if (!task.is_root() && task.number() % 2 != 0) return program(task);
    Script script;
    for (const Op& op : program(task)) {
      if (op.kind == Op::kFork) script.push_back({Op::kReadClock});
      script.push_back(op);
    }
    script.push_back({Op::kReadClock});
    return script;
  };
}

ModelProgram WithBulkData(ModelProgram program) {
  return [program = std::move(program)](const TaskId& task) {
    Script script = program(task);
    if (task.is_root()) return script;
    const std::uint64_t kind = std::to_underlying(FingerprintOf(Encode(task.Parent(), script.size() / 8)));
    const auto size = static_cast<std::uint32_t>(100 << kind % 10);
    const Op use =
        kind % 3 == 0 ? Op{Op::kUseParents, size, task.number()} : Op{Op::kUseSiblings, size, task.number() / 2};
    script.insert(script.begin(), {use, {Op::kMake, size}});
    return script;
  };
}

const BlobMap& SavedBlobs() {
  static const BlobMap saved = [] {
    BlobMap blobs;
    for (std::uint32_t i = 0; i < kSavedBlobs; ++i) blobs[HashBytes(SavedBlob(i))] = SavedBlob(i);
    return blobs;
  }();
  return saved;
}

ModelTask::ModelTask(const ModelProgram& program, TaskSpec spec)
    : spec_(std::move(spec)), script_(program(spec_.id())) {}

ModelTask::Request ModelTask::Next(BlobMap& blobs) {
  if (!started_ && spec_.fork) {
    const auto snapshot = blobs.find(spec_.fork->snapshot.hash);
    if (snapshot == blobs.end()) return spec_.fork->snapshot;
    state_ = Decode<ModelState>(snapshot->second, "snapshot").value();
    inherited_ = state_.blobs.size();
    Mix(spec_.index);
  }
  started_ = true;
  while (next_op_ < script_.size()) {
    if (auto request = Step(script_[next_op_], blobs)) return *std::move(request);
  }
  return End(/*needs_heap=*/false);
}

bool ModelTask::CanResumeFrom(const ModelTask& earlier) const {
  return EncodeFixed(spec_.fork) == EncodeFixed(earlier.spec_.fork) &&
         earlier.spec_.heap_grants.size() <= spec_.heap_grants.size();
}

void ModelTask::ResumeFrom(ModelTask earlier) {
  earlier.spec_ = spec_;
  *this = std::move(earlier);
}

void ModelTask::Deliver(Duration time) {
  Mix(time.count());
  ++clock_readings_;
  ++next_op_;
}

std::optional<ModelTask::Request> ModelTask::Step(const Op& op, BlobMap& blobs) {
  if (op.kind == Op::kJoin) return StepJoin();
  if (op.kind == Op::kReadClock) return ClockReading{spec_.id(), clock_readings_};
  if (op.kind == Op::kReadSaved) return Read({HashBytes(SavedBlob(op.amount))}, blobs);
  if (op.kind == Op::kReadLatest && !state_.blobs.empty()) return Read(state_.blobs.back(), blobs);
  if (op.kind == Op::kRead && !state_.blobs.empty()) {
    return Read(state_.blobs[state_.value % state_.blobs.size()], blobs);
  }
  ++next_op_;
  switch (op.kind) {
    case Op::kCompute:
      return Compute{std::chrono::milliseconds(op.amount)};
    case Op::kScan:
      return Scan{spec_.fork->snapshot.hash, op.amount * std::uint64_t{1'000'000}};
    case Op::kMake:
      return Make{op.amount * kKilobyte};
    case Op::kUseSiblings:
      return Use{spec_.fork->parent.Child(op.piece), 0, op.amount * kKilobyte};
    case Op::kUseParents:
      return Use{spec_.fork->parent, op.piece, op.amount * kKilobyte};
    case Op::kSpin:
      return Compute{};
    case Op::kErr:
      return Ending(Error{ErrorKind::kUnavailable, "it cannot be run", static_cast<ErrorCode>(op.amount)});
    case Op::kFork:
      open_.push_back({std::exchange(forked_, forked_ + op.amount), 0, op.amount});
      return std::make_shared<const ForkSpec>(spec_.id(), open_.back().first_child, op.amount, Write(blobs));
    case Op::kAbandon: {
      const Abandon abandon{open_.back().first_child};
      open_.pop_back();
      return abandon;
    }
    case Op::kWrite:
      state_.blobs.push_back(Write(blobs));
      break;
    case Op::kNeedHeap:
      if (grants_used_ == spec_.heap_grants.size()) return End(/*needs_heap=*/true);
      Mix(spec_.heap_grants[grants_used_++].end);
      break;
    default:
      break;
  }
  return std::nullopt;
}

std::optional<ModelTask::Request> ModelTask::StepJoin() {
  Join& join = open_.back();
  for (; !delivered_.empty(); ++join.index) {
    Ending ending = std::move(delivered_.front());
    delivered_.pop_front();
    const Answer* answer = std::get_if<Answer>(&ending);
    if (answer == nullptr) return ending;
    const auto child = Decode<ModelState>(*answer->bytes, "result").value();
    Mix(child.value);
    if (answer->needs_heap) return Grant{join.first_child, join.index, {0, state_.value % 1000}};
    state_.blobs.insert(state_.blobs.end(), child.blobs.begin(), child.blobs.end());
  }
  if (join.index < join.end) return join;
  open_.pop_back();
  ++next_op_;
  return std::nullopt;
}

std::optional<ModelTask::Request> ModelTask::Read(const Ref& ref, const BlobMap& blobs) {
  const auto blob = blobs.find(ref.hash);
  if (blob == blobs.end()) return ref;
  Mix(std::to_underlying(FingerprintOf(blob->second)));
  ++next_op_;
  return std::nullopt;
}

Ref ModelTask::Write(BlobMap& blobs) {
  Bytes bytes = Encode(state_);
  const Hash hash = HashBytes(bytes);
  made_.Add(hash, bytes.size());
  Sizes()[hash] = bytes.size();
  blobs[hash] = std::move(bytes);
  return {hash, spec_.id()};
}

Ending ModelTask::End(bool needs_heap) const {
  const ModelState result{state_.value,
                          {state_.blobs.begin() + static_cast<std::ptrdiff_t>(inherited_), state_.blobs.end()}};
  const auto bytes = std::make_shared<const Bytes>(Encode(result));
  return Answer{bytes, FingerprintOf(*bytes), needs_heap};
}

Answer RunSerially(const ModelProgram& program, const ModelClock& clock) {
  BlobMap blobs = SavedBlobs();
  return RunSerially(program, clock, {}, blobs);
}

}  // namespace tine::schedule::testing
