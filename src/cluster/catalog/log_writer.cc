#include "cluster/catalog/log_writer.h"

namespace tine {
namespace {

constexpr std::size_t kWriteBytes = 4 << 20;

std::size_t CountUnwanted(std::span<const Member> replicas, const ClusterView& view) {
  return std::ranges::count_if(replicas, [&](const Member& replica) {
    return view.inactive.contains(replica.node) || view.slow.contains(replica.node);
  });
}

bool IsCrowded(std::span<const Member> replicas, const ClusterView& view) {
  return CouldUseAnotherRack(replicas, view) || CouldUseAnotherHost(replicas, view);
}

bool LacksFourth(std::span<const Member> replicas, const ClusterView& view) {
  const auto could_be = [&](const auto& live) {
    return view.IsWilling(live.first) && std::ranges::count(replicas, live.first, &Member::node) == 0;
  };
  return view.can_spare_one_host && replicas.size() <= kCopies && std::ranges::any_of(view.live, could_be);
}

}  // namespace

LogWriter::LogWriter(RunId run, Epoch epoch, std::vector<LogAppend> adopted) : run_(run), epoch_(epoch) {
  // Each is freed as it is copied, so that a new lead needs no more memory than the last did.
  for (LogAppend& append : adopted) {
    if (!Append(std::exchange(append, {}))) break;
  }
  adopted_ = appends_.size();
}

bool LogWriter::Append(const LogAppend& append) {
  const std::size_t length = log_.Chain(append.task).size();
  if (!log_.Append(append.task, append.head, append.entries)) return false;
  if (log_.Chain(append.task).size() > length) {
    size_bytes_ += appends_.emplace_back(Encode(append)).size();
    positions_[append.task] = appends_.size();
  }
  return true;
}

LogWriter::Position LogWriter::PositionOf(const TaskId& task) const {
  const auto found = positions_.find(task);
  return found == positions_.end() ? 0 : found->second;
}

Result<LogWriter::Step> LogWriter::Next(const ClusterView& view) {
  if (appends_.empty()) return Idle();
  if (NeedsNewGeneration(view)) TRY(StartGeneration(view));
  generation_->was_crowded = IsCrowded(generation_->place.replicas, view);
  generation_->lacked_fourth = LacksFourth(generation_->place.replicas, view);
  // An earlier lead may have called any of the adopted appends safe.
  const Position owed = std::max({safe_, adopted_, Position{1}});
  if (!generation_->named && generation_->written >= owed) return Name{generation_->place};
  if (generation_->written == appends_.size()) return Idle();
  return NextWrite();
}

void LogWriter::OnWritten(const Failures& failures) {
  if (!failures.empty()) {
    failures_.insert(failures.begin(), failures.end());
    generation_.reset();
    return;
  }
  generation_->written = generation_->writing;
  if (generation_->named) safe_ = generation_->written;
}

void LogWriter::OnNamed() {
  generation_->named = true;
  safe_ = generation_->written;
  failures_.clear();
}

bool LogWriter::NeedsNewGeneration(const ClusterView& view) const {
  if (!generation_) return true;
  const std::vector<Member>& replicas = generation_->place.replicas;
  // The cluster may have grown from one node or two. Until enough of the new ones have started, the log stays.
  const bool can_have_more = replicas.size() < view.copies() && view.live.size() >= view.copies();
  const bool can_be_spread = !generation_->was_crowded && IsCrowded(replicas, view);
  const bool can_have_fourth = !generation_->lacked_fourth && LacksFourth(replicas, view);
  return can_have_more || can_have_fourth || can_be_spread || CountUnwanted(replicas, view) > generation_->unwanted ||
         !std::ranges::all_of(replicas, [&](const Member& replica) { return view.IsLive(replica); });
}

Result<> LogWriter::StartGeneration(const ClusterView& view) {
  generation_.reset();
  std::vector<Member> replicas = PlaceLog(view, KeyOf(run_), failures_);
  if (replicas.size() < view.copies()) return std::unexpected(ExplainShortage(view, std::exchange(failures_, {})));
  generation_ = Generation{.place = {{epoch_, ++generations_}, replicas}, .unwanted = CountUnwanted(replicas, view)};
  return {};
}

LogWriter::Write LogWriter::NextWrite() {
  Generation& generation = *generation_;
  Write write{.place = generation.place, .offset = generation.offset, .is_named = generation.named};
  while (generation.writing < appends_.size() && write.bytes.size() < kWriteBytes) {
    AppendFrame(write.bytes, {{run_, generation.place.generation}, write.offset}, appends_[generation.writing++]);
  }
  generation.offset += write.bytes.size();
  return write;
}

}  // namespace tine
