#include "cluster/node/lead_log.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include "base/error_code.h"
#include "base/memory/account.h"
#include "base/threads.h"
#include "cluster/catalog/transfer.h"
#include "cluster/node/log_witnesses.h"
#include "runs/run/cancellations.h"
#include "runs/run/run_id.h"

namespace tine {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kPageBytes = 4 << 20;
constexpr auto kHold = 2s;
constexpr auto kRetryPause = 500ms;
constexpr auto kPatienceWithReplicas = 5s;
constexpr std::size_t kGoBetweensAtOnce = 8;

// A copy whose later pages cannot be read counts as no answer.
Result<SealedCopy> ReadRest(Courier& courier, NodeId asked, SealLog request, SealedPage page) {
  if (!page.bytes) return SealedCopy();
  SealedCopy copy{page.bytes, page.unbroken};
  while (page.bytes->size() == SealedPage::kBytes) {
    request.offset = copy.stream->size();
    page = TRY(courier.Ask(asked, request));
    if (!page.bytes) return SealedCopy();
    Append(*copy.stream, *page.bytes);
    copy.unbroken &= page.unbroken;
  }
  return copy;
}

// A cut may leave the replica on the far side, where only some other nodes reach it. Each round tries others.
Result<SealedCopy> ReadThroughOthers(Peers& peers, Courier& courier, const SealLog& request, std::uint64_t round) {
  const std::shared_ptr<const ClusterView> view = peers.view();
  std::vector<NodeId> others;
  for (std::uint32_t id = 0; id < view->hosts.size(); ++id) {
    const NodeId node{id};
    if (node != peers.self() && node != request.replica && !view->silent.contains(node)) others.push_back(node);
  }
  others = Rank(PlacementKey{round}, std::move(others));
  others.resize(std::min(others.size(), kGoBetweensAtOnce));
  auto pages = courier.AskAll(others, request);
  for (std::size_t i = 0; i < pages.size(); ++i) {
    if (pages[i]) return ReadRest(courier, others[i], request, *std::move(pages[i]));
  }
  return Fail(ErrorKind::kUnavailable, "no node reaches {}", ToString(*request.replica));
}

// Whether they are all down or have failed, and one may come back. Only its copy can show that the others are whole,
// and only the administrator can know that it will not. If one is live, another lead might reach its copy.
bool AwaitsOnlyAReturn(const ClusterView& view, std::span<const NodeId> unread) {
  return std::ranges::none_of(unread, [&](NodeId node) { return view.live.contains(node); }) &&
         std::ranges::any_of(unread, [&](NodeId node) { return !view.inactive.contains(node); });
}

std::string DescribeWait(std::span<const NodeId> unread) {
  std::vector<std::string> names;
  for (const NodeId node : unread) names.push_back(ToString(node));
  return fmt::format(
      "the copy of its input log on {}; start any of those that is down, or remove it if it is lost, or cancel the run",
      fmt::join(names, ", "));
}

// If it fails, `unproven` has the longest copy that it read, unless that is null.
Result<std::vector<LogAppend>> Recover(Peers& peers, RunId run, const LogPlace& place, bool may_hand_over,
                                       const LeadLog::Hooks& hooks, const std::stop_token& stop,
                                       std::vector<LogAppend>* unproven = nullptr) {
  const LogName name{run, place.generation};
  const Deadline start = After(0s);
  Errand errand(peers, stop);
  // At first only the live ones are asked: the last lead is often a replica, and may take seconds to not answer.
  std::vector<NodeId> replicas = NodesOf(place.replicas);
  std::erase_if(replicas, [view = peers.view()](NodeId node) { return !view->live.contains(node); });
  std::uint64_t rounds = 0;
  Deadline last_seen_down = start;  // A node that comes back has as long to answer as one that was there at the start.
  do {
    std::vector<SealedCopy> copies;
    std::vector<NodeId> unread;
    auto pages = errand.AskAll(replicas, SealLog{name});
    for (std::size_t i = 0; i < pages.size(); ++i) {
      if (!pages[i] && !Passed(start + kPatienceWithReplicas)) continue;
      Result<SealedCopy> copy = pages[i] ? ReadRest(errand, replicas[i], {name}, *std::move(pages[i]))
                                         : ReadThroughOthers(peers, errand, {name, 0, replicas[i]}, ++rounds);
      if (!copy) unread.push_back(replicas[i]);
      if (!copy) continue;
      AddCopy(name, copies, *std::move(copy));
      // One may be enough, and the disk of the next may hang.
      if (auto adopted = AdoptLog(name, place.replicas.size(), copies, 0s)) return adopted;
    }
    if (AwaitsOnlyAReturn(*peers.view(), unread)) last_seen_down = After(0s);
    auto adopted = AdoptLog(name, place.replicas.size(), copies, After(0s) - last_seen_down);
    if (adopted) return adopted;
    if (unproven != nullptr) {
      auto longest = AdoptLog(name, copies.size(), copies, 0s);
      if (longest && longest->size() > unproven->size()) *unproven = *std::move(longest);
    }
    if (!unread.empty()) hooks.say_wait(DescribeWait(unread));
    if (adopted.error().kind == ErrorKind::kAbort) {
      // This node may be the one that is cut off, so the run is worth handing over.
      const auto live =
          std::ranges::find_if(unread, [view = peers.view()](NodeId node) { return view->live.contains(node); });
      if (live == unread.end()) return adopted;
      if (may_hand_over)
        return Fail(ErrorKind::kUnavailable, "its lead cannot read the input log from {}", ToString(*live));
    }
    replicas = peers.view()->LiveFirst(NodesOf(place.replicas));
  } while (Sleep(kRetryPause, stop));
  return Fail(ErrorKind::kCancelled, "stopped");
}

// For a run of which etcd names no log. It returns once one of the nodes that would have it has said the same.
Result<> ConfirmNoLog(const Catalog& catalog, const RunEntry& entry, const LeadLog::Hooks& hooks,
                      const std::stop_token& stop) {
  const Deadline start = After(0s);
  do {
    const std::vector<NodeId> unheard = TRY(CheckEtcdKnowsLog(catalog, entry, stop));
    if (unheard.empty()) return ReplaceFirstReplicas(catalog, entry);
    // One that is left out for its bad links is not live, but another lead may reach it.
    const auto is_running = [&, view = catalog.peers.view()](NodeId node) {
      return view->live.contains(node) || catalog.peers.health().StandingOf(node) != health::Standing::kOk;
    };
    if (!Passed(start + kPatienceWithReplicas)) continue;
    // This node may be the one that is cut off.
    if (entry.handovers < kMaxHandovers && std::ranges::any_of(unheard, is_running))
      return Fail(ErrorKind::kUnavailable, "its lead cannot ask {} for the input log", NameNodes(unheard));
    hooks.say_wait(DescribeWait(unheard));
  } while (Sleep(kRetryPause, stop));
  return Fail(ErrorKind::kCancelled, "stopped");
}

ChainPage PageOf(std::span<const LogEntry> chain, std::uint64_t first) {
  ChainPage page;
  for (std::size_t bytes = 0; first < chain.size() && bytes < kPageBytes; ++first) {
    const LogEntry& entry = page.entries.emplace_back(chain[first]);
    bytes += sizeof entry + (entry.value.bytes ? entry.value.bytes->size() : 0);
  }
  page.last = first >= chain.size();
  return page;
}

}  // namespace

LeadLog::LeadLog(const Catalog& catalog, const RunEntry& entry, std::vector<LogAppend> adopted, Hooks hooks)
    : catalog_(catalog),
      peers_(catalog.peers),
      run_(entry.id),
      entry_(entry),
      may_hand_over_(entry.handovers < kMaxHandovers),
      hooks_(std::move(hooks)),
      adopted_appends_(adopted.size()),
      writer_(entry.id, entry.epoch, std::move(adopted)) {}

Result<std::unique_ptr<LeadLog>> LeadLog::Open(const Catalog& catalog, const RunEntry& entry, Hooks hooks,
                                               const std::stop_token& stop) {
  std::vector<LogAppend> adopted;
  if (entry.log) {
    adopted = TRY(Recover(catalog.peers, entry.id, *entry.log, entry.handovers < kMaxHandovers, hooks, stop));
    TRY(CheckEtcdKnowsLog(catalog, entry, stop));  // One of them has just answered.
  } else if (!entry.spec.given_log) {
    TRY(ConfirmNoLog(catalog, entry, hooks, stop));
  }
  hooks.say_wait(std::nullopt);
  if (adopted.size() < std::max(entry.shown_appends, entry.progress ? entry.progress->log_appends : 0)) {
    return Fail(ErrorKind::kAbort,
                "every copy of the run's input log is cut short, so it could not repeat the text that it has shown; "
                "run the job again");
  }
  const bool has_adopted = !adopted.empty();
  std::unique_ptr<LeadLog> log(new LeadLog(catalog, entry, std::move(adopted), std::move(hooks)));
  if (has_adopted) {
    const std::lock_guard lock(log->mutex_);
    log->KickLocked();
  }
  return log;
}

std::unique_ptr<LeadLog> LeadLog::OpenClosed(const Catalog& catalog, const RunEntry& entry, Hooks hooks,
                                             const std::stop_token& stop) {
  std::vector<LogAppend> adopted;
  if (entry.log) {
    auto whole = Recover(catalog.peers, entry.id, *entry.log, /*may_hand_over=*/true, hooks, stop, &adopted);
    if (whole) adopted = *std::move(whole);
  }
  hooks.say_wait(std::nullopt);
  std::unique_ptr<LeadLog> log(new LeadLog(catalog, entry, std::move(adopted), std::move(hooks)));
  log->Close();
  return log;
}

Result<> LeadLog::LoadGiven(const Catalog& catalog, const RunEntry& entry, const JobSpec& job,
                            const std::stop_token& stop) {
  Errand errand(catalog.peers, stop);
  RemoteBlobs source(errand, catalog.peers.view()->LiveFirst(entry.Holders()), &catalog.vault);
  given_ = TRY(InputLog::Load(source, *entry.spec.given_log));
  KeepCancelledToFilesOf(job, *given_);
  return MakeRoom();
}

void LeadLog::Read(const ReadChain& request, Respond<ReadChain> respond) {
  std::unique_lock lock(mutex_, std::defer_lock);
  if (!given_) lock.lock();
  const InputLog& log = given_ ? *given_ : writer_.log();
  // Once for each attempt, and not for each page, since it goes through the whole chain.
  const Result<> sound = request.first == 0 ? log.Check(request.task) : Result<>();
  if (!sound) return respond(Fail(ErrorKind::kAbort, "{}", sound.error().message));
  // The page is made now, since appends that come while it waits may not be safe when it is sent.
  ChainPage page = PageOf(log.Chain(request.task), request.first);
  if (given_) return respond(std::move(page));
  AwaitLocked(writer_.PositionOf(request.task), [page = std::move(page), respond = std::move(respond)](bool safe) {
    respond(safe ? std::optional(page) : std::nullopt);
  });
}

void LeadLog::Append(const AppendChain& request, Respond<AppendChain> respond) {
  const std::lock_guard lock(mutex_);
  if (closed_ || given_) return respond(Fail(ErrorKind::kUnavailable, "the run's input log is closed"));
  const Result<> room = writer_.log().CheckRoomFor(request.append.task, request.append.head, request.append.entries);
  if (!room) return respond(std::unexpected(room.error()));
  if (!writer_.Append(request.append)) {
    return respond(Fail(ErrorKind::kUnavailable, ErrorCode::kLoggedFirst,
                        "another attempt at task {} logged its calls first", request.append.task.ToString()));
  }
  KickLocked();
  AwaitLocked(writer_.PositionOf(request.append.task),
              [respond = std::move(respond)](bool safe) { respond(safe ? std::optional(Done()) : std::nullopt); });
}

void LeadLog::Tick(Deadline now) {
  const std::lock_guard lock(mutex_);
  std::erase_if(waiters_, [&](const auto& waiter) {
    if (now < waiter.second.until) return false;
    waiter.second.wake(false);
    return true;
  });
}

LogWriter::Position LeadLog::safe() {
  const std::lock_guard lock(mutex_);
  return writer_.safe();
}

void LeadLog::Close() {
  {
    const std::lock_guard lock(mutex_);
    closed_ = true;
  }
  replicator_ = {};
}

std::vector<std::uint32_t> LeadLog::ListCancelledTests() {
  const std::lock_guard lock(mutex_);
  return tine::ListCancelledTests(given_ ? *given_ : writer_.log());
}

std::optional<Cancellation> LeadLog::FindCancellation(std::uint32_t test) {
  const std::lock_guard lock(mutex_);
  return tine::FindCancellation(given_ ? *given_ : writer_.log(), test);
}

Result<Bytes> LeadLog::SaveLogOfTest(std::uint32_t test) {
  const std::lock_guard lock(mutex_);
  return tine::SaveLogOfTest(given_ ? *given_ : writer_.log(), test);
}

Result<> LeadLog::BeginChain(const TaskId& chain, const std::optional<LogEntry>& entry) {
  const auto is_safe = std::make_shared<std::atomic<int>>(-1);
  const auto note = [is_safe](bool safe) { *is_safe = safe ? 1 : 0; };
  if (entry) {
    Append({run_, {chain, Hash(), {*entry}}}, [note](const Result<AppendChain::Reply>& done) { note(done && *done); });
  } else {
    Read({run_, chain},
         [note](const Result<ReadChain::Reply>& page) { note(page && *page && !(*page)->entries.empty()); });
  }
  for (const Deadline give_up = After(2 * kHold); *is_safe < 0 && !Passed(give_up);) Sleep(5ms, {});
  return *is_safe > 0 ? Result<>() : Fail(ErrorKind::kUnavailable, "the run's input log is still being saved");
}

Result<FileRef> LeadLog::Save(BlobSink& sink) {
  Close();
  return writer_.log().Save(sink);
}

void LeadLog::AwaitLocked(LogWriter::Position position, std::function<void(bool)> wake) {
  if (position <= writer_.safe()) return wake(true);
  waiters_.emplace(position, Waiter{After(kHold), std::move(wake)});
}

void LeadLog::KickLocked() {
  if (!replicator_.joinable()) replicator_ = StartThread(std::bind_front(&LeadLog::Replicate, this));
  wakeup_.Ring();
}

void LeadLog::Replicate(const std::stop_token& stop) {
  WaitForRoom room(catalog_, may_hand_over_, hooks_.say_wait);
  LogWriter::Position safe = 0;
  while (!stop.stop_requested()) {
    std::unique_lock lock(mutex_);
    while (!waiters_.empty() && waiters_.begin()->first <= writer_.safe()) {
      waiters_.extract(waiters_.begin()).mapped().wake(true);
    }
    const Result<LogWriter::Step> step = writer_.Next(*peers_.view());
    const bool has_advanced = std::exchange(safe, writer_.safe()) < writer_.safe();
    const bool is_idle = step && std::holds_alternative<LogWriter::Idle>(*step);
    const std::uint64_t bytes = writer_.size_bytes();
    lock.unlock();
    if (has_advanced || is_idle) room.Reset();
    const Result<> done = step ? Perform(*step, stop) : std::unexpected(step.error());
    if (done) continue;
    if (!step && step.error().kind == ErrorKind::kAbort) {
      // The log is there twice while it is being copied.
      const Result<> paused = room.Pause(step.error(), {.disk_bytes = 2 * bytes, .room_bytes = bytes}, stop);
      if (paused || stop.stop_requested()) continue;
      return hooks_.abort(paused.error());
    }
    if (done.error().kind == ErrorKind::kAbort) return hooks_.abort(done.error());
    spdlog::debug("run {}: the input log waits: {}", ToString(run_), done.error().message);
    Sleep(kRetryPause, stop);
  }
}

Result<> LeadLog::Perform(const LogWriter::Step& step, const std::stop_token& stop) {
  if (const auto* write = std::get_if<LogWriter::Write>(&step)) {
    const std::vector<NodeId> nodes = NodesOf(write->place.replicas);
    const auto replies =
        Errand(peers_, stop)
            .AskAll(nodes,
                    ExtendLog{{run_, write->place.generation}, write->offset, write->bytes, write->place.replicas});
    Failures failures;
    NoteFailures(nodes, replies, failures);
    // Or each try of a long wait for room would leave one more copy behind.
    const auto is_refusal = [](const auto& failure) { return failure.second.kind == ErrorKind::kAbort; };
    if (!write->is_named && std::ranges::any_of(failures, is_refusal)) {
      Errand(peers_, stop).AskAll(nodes, DropLog{{run_, write->place.generation}});
    }
    const std::lock_guard lock(mutex_);
    writer_.OnWritten(failures);
  } else if (const auto* name = std::get_if<LogWriter::Name>(&step)) {
    TRY(hooks_.name(name->place));
    entry_.log = name->place;
    const Failures failures = TellReplicasOfName(catalog_, entry_, stop);
    if (stop.stop_requested()) return Fail(ErrorKind::kCancelled, "stopped");
    const std::lock_guard lock(mutex_);
    failures.empty() ? writer_.OnNamed() : writer_.OnWritten(failures);
  } else {
    // It wakes now and then, to notice a replica that has died.
    wakeup_.Sleep(kRetryPause, stop);
  }
  return {};
}

}  // namespace tine
