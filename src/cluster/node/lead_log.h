#pragma once

#include <functional>
#include <map>
#include <mutex>
#include <thread>

#include "base/wakeup.h"
#include "cluster/catalog/log_writer.h"
#include "cluster/node/catalog.h"
#include "cluster/node/wait_for_room.h"
#include "execute/task/test_view.h"

namespace tine {

// How often a run is passed on because of trouble on its lead, such as a full disk.
inline constexpr std::uint32_t kMaxHandovers = 3;

// The input log of a run that this node leads: drives a LogWriter, and answers the run's tasks on every node. A run
// that makes no logged call costs no thread and no write. Thread-safe; only Open, BeginChain, Close and Save block.
class LeadLog {
 public:
  struct Hooks {
    std::function<Result<>(const LogPlace&)> name;  // See LogWriter::Name.
    std::function<void(const Error&)> abort;
    WaitForRoom::SayWait say_wait;  // Also what Open is waiting for, once that has taken some seconds.
  };

  // Seals and adopts what earlier leads left.
  static Result<std::unique_ptr<LeadLog>> Open(const Catalog& catalog, const RunEntry& entry, Hooks hooks,
                                               const std::stop_token& stop);
  // For a run that is being aborted, and so logs nothing more. If the copies that can be read before `stop` do not
  // prove that one is whole, it takes the longest, since each is the start of the true log.
  static std::unique_ptr<LeadLog> OpenClosed(const Catalog& catalog, const RunEntry& entry, Hooks hooks,
                                             const std::stop_token& stop);
  // For a run that was given its log, before any other call. The memory is that of the run that the thread works for.
  Result<> LoadGiven(const Catalog& catalog, const RunEntry& entry, const JobSpec& job, const std::stop_token& stop);

  void Read(const ReadChain& request, Respond<ReadChain> respond);
  void Append(const AppendChain& request, Respond<AppendChain> respond);
  std::vector<std::uint32_t> ListCancelledTests();
  std::optional<Cancellation> FindCancellation(std::uint32_t test);
  Result<Bytes> SaveLogOfTest(std::uint32_t test);
  // See RunningTests::Hooks::log. It blocks, and is kUnavailable if the chain is slow to become safe.
  Result<> BeginChain(const TaskId& chain, const std::optional<LogEntry>& entry);
  // Tells those who have waited long to ask again.
  void Tick(Deadline now);

  // All that the run has printed so far rests on no more than this.
  LogWriter::Position safe();
  std::uint64_t adopted_appends() const { return adopted_appends_; }

  // Takes no more appends, and calls no more hooks.
  void Close();
  // Closes it. The file is empty if the log was given.
  Result<FileRef> Save(BlobSink& sink);

 private:
  struct Waiter {
    Deadline until;
    std::function<void(bool safe)> wake;
  };

  LeadLog(const Catalog& catalog, const RunEntry& entry, std::vector<LogAppend> adopted, Hooks hooks);

  void AwaitLocked(LogWriter::Position position, std::function<void(bool safe)> wake);
  void KickLocked();
  void Replicate(const std::stop_token& stop);
  Result<> Perform(const LogWriter::Step& step, const std::stop_token& stop);

  const Catalog& catalog_;
  Peers& peers_;
  const RunId run_;
  RunEntry entry_;  // As it was claimed, but with the log that was last named. It belongs to `replicator_`.
  const bool may_hand_over_;
  const Hooks hooks_;
  const std::uint64_t adopted_appends_;
  std::optional<InputLog> given_;

  std::mutex mutex_;
  LogWriter writer_;
  std::multimap<LogWriter::Position, Waiter> waiters_;
  bool closed_ = false;
  Wakeup wakeup_;
  std::jthread replicator_;
};

}  // namespace tine
