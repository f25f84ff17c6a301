#include "compute/engine/checkpoint_service.h"

#include <spdlog/spdlog.h>

#include "base/wakeup.h"
#include "compute/engine/driver.h"
#include "runs/run/run_id.h"

namespace tine::engine {
namespace {

using namespace std::chrono_literals;
using schedule::Scheduler;

constexpr std::size_t kThreads = 4;
constexpr std::size_t kMostQueued = 4096;
constexpr auto kPatience = 2s;  // For each mebibyte.
constexpr int kMostAsksOfLiveNode = 5;
constexpr auto kPauseWhileBusy = 10ms;
constexpr auto kBetweenSweeps = 1min;
constexpr auto kLifeWithoutRun = 15min;

std::chrono::nanoseconds ThreadProcessorTime() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

}  // namespace

CheckpointService::CheckpointService(Driver& driver, const std::filesystem::path& folder, Transport* transport)
    : driver_(driver),
      transport_(transport),
      is_enabled_(transport != nullptr && !folder.empty()),
      store_(folder),
      copiers_(kThreads, kMostQueued),
      disk_workers_(kThreads, kMostQueued) {}

void CheckpointService::Stop() {
  stop_.request_stop();
  copiers_.Stop();
  disk_workers_.Stop();
}

// A request that finds the task's file busy gets no answer, and will be repeated.
void CheckpointService::Copy(const schedule::CopyCheckpoint& copy) {
  const CheckpointStore::Name name{copy.run, copy.task};
  const auto answer = [this, copy](std::optional<schedule::Duration> work) {
    driver_.Tell([&](Scheduler& scheduler) { scheduler.OnCheckpointCopied(copy, work); });
  };
  if (!is_enabled_) return answer(std::nullopt);
  if (const auto here = store_.List(copy.run); here.contains(copy.task) && here.at(copy.task) == copy.work) {
    return answer(copy.work);
  }
  const auto job = [this, name, answer, from = copy.from] {
    std::optional<Result<Checkpoint>> copied;
    if (const auto writer = store_.BeginWriting(name)) copied = writer->Copy(ReaderOf(name, from, stop_.get_token()));
    if (const MutexLock lock(mutex_); copying_.erase(name) == 0 || !copied) return;
    if (*copied) return answer((*copied)->work);
    spdlog::debug("run {}: cannot copy the checkpoint of task {} from {}: {}", ToString(name.first),
                  name.second.ToString(), ToString(from), copied->error().message);
    answer(std::nullopt);
  };
  const MutexLock lock(mutex_);
  if (!copying_.contains(name) && PostCharged(copiers_, job)) copying_.insert(name);
}

void CheckpointService::Remove(const schedule::RemoveCheckpoint& remove) {
  if (!keeps_all_)
    PostCharged(disk_workers_, [this, remove] { store_.Remove({remove.run, remove.task}, remove.most_work); });
}

void CheckpointService::RemoveRun(RunId run) {
  if (!keeps_all_ && !store_.List(run).empty()) PostCharged(disk_workers_, [this, run] { store_.RemoveRun(run); });
}

void CheckpointService::Sweep() {
  if (store_.size_bytes() == 0) return;
  const MutexLock lock(mutex_);
  if (!Passed(next_sweep_)) return;
  next_sweep_ = After(kBetweenSweeps);
  disk_workers_.Post([this] {
    for (const RunId run : store_.RunsUntouchedFor(kLifeWithoutRun)) {
      if (!driver_.Tell([&](Scheduler& scheduler) { return scheduler.ticket(run); })) RemoveRun(run);
    }
  });
}

Result<CheckpointService::Source> CheckpointService::Fetch(const CheckpointStore::Name& name, NodeId from,
                                                           const std::stop_token& stop) {
  if (from == transport_->self()) return Source{TRY(store_.Open(name))};
  // Another copy may be on its way here, and will leave little to fetch.
  auto writer = store_.BeginWriting(name);
  while (!writer && Sleep(kPauseWhileBusy, stop)) writer = store_.BeginWriting(name);
  if (!writer) return Fail(ErrorKind::kCancelled, "the attempt has been stopped");
  const ReadExtents read = PatientReaderOf(name, from, stop);
  bool is_readable = true;
  const Result<Checkpoint> copied = writer->Copy([&](std::span<const Extent> extents) {
    Result<Bytes> bytes = read(extents);
    is_readable = bytes.has_value();
    return bytes;
  });
  writer.reset();
  if (copied) return Source{TRY(store_.Open(name))};
  if (!is_readable || copied.error().kind == ErrorKind::kBadInput) return std::unexpected(copied.error());
  return Source{read, /*is_here=*/false};
}

ReadExtents CheckpointService::PatientReaderOf(const CheckpointStore::Name& name, NodeId node,
                                               const std::stop_token& stop) {
  return [this, node, stop, read = ReaderOf(name, node, stop)](std::span<const Extent> extents) {
    const auto is_live = [&](Scheduler& scheduler) {
      return std::ranges::binary_search(scheduler.peers().live(), node);
    };
    for (int asks = 1;; ++asks) {
      Result<Bytes> bytes = read(extents);
      const bool is_silent = !bytes && bytes.error().kind == ErrorKind::kUnavailable;
      if (!is_silent || asks == kMostAsksOfLiveNode || stop.stop_requested() || !driver_.Tell(is_live)) return bytes;
    }
  };
}

void CheckpointService::On(NodeId from, RunId run, const CheckpointRequest& request) {
  if (!is_enabled_) return;
  PostCharged(disk_workers_, [this, from, run, request] {
    const Result<ReadExtents> read = store_.Open({run, request.task});
    const Result<Bytes> bytes = read ? (*read)(request.extents) : std::unexpected(read.error());
    if (bytes) sent_bytes_ += bytes->size();
    const CheckpointReply reply{request.name, bytes ? std::optional(ByteView(*bytes)) : std::nullopt};
    transport_->Send(from, Channel::kBlobs, ToWire(Cargo{run, reply}, (bytes ? bytes->size() : 0) + sizeof(Cargo)));
  });
}

void CheckpointService::On(NodeId /*from*/, RunId /*run*/, const CheckpointReply& reply) {
  replies_.Announce(reply.request, reply.bytes ? std::make_shared<Bytes>(ToBytes(*reply.bytes)) : nullptr);
}

ReadExtents CheckpointService::ReaderOf(const CheckpointStore::Name& name, NodeId node, const std::stop_token& stop) {
  return [this, name, node, stop](std::span<const Extent> extents) -> Result<Bytes> {
    const Hash request = HashValues("checkpoint request", requests_++);
    const auto arrival = replies_.Expect(request);
    transport_->Send(
        node, Channel::kBlobs,
        ToWire(Cargo{name.first, CheckpointRequest{name.second, {extents.begin(), extents.end()}, request}}));
    const std::optional<std::shared_ptr<Bytes>> reply = arrival->WaitFor(stop, kPatience);
    replies_.Announce(request, nullptr);
    if (!reply) return Fail(ErrorKind::kUnavailable, "that node does not answer");
    if (!*reply) return Fail(ErrorKind::kNotFound, "that node cannot read it");
    return std::move(**reply);
  };
}

bool CheckpointService::PostCharged(WorkerPool& pool, std::function<void()> job) {
  return pool.Post([this, job = std::move(job)] {
    const std::chrono::nanoseconds before = ThreadProcessorTime();
    job();
    Charge(ThreadProcessorTime() - before);
  });
}

}  // namespace tine::engine
