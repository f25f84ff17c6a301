#pragma once

#include <map>
#include <memory>
#include <mutex>
#include <thread>

#include "base/worker_pool.h"
#include "cluster/catalog/lead_queue.h"
#include "cluster/node/lead.h"

namespace tine {

// The runs that this node has been given to lead, queued or running. Thread-safe; nothing here blocks.
class Leads {
 public:
  Leads(const Catalog& catalog, Engine& engine, unsigned slots);
  ~Leads();

  // See TellLead.
  void Learn(const StoredEntry& news);
  Result<std::shared_ptr<Lead>> Find(RunId run) const;
  double RunsPerSlot() const;
  // How many runs have been started, and how many have not.
  std::pair<std::size_t, std::size_t> Count() const;

  Engine& engine() const { return engine_; }

 private:
  struct Turn {
    std::shared_ptr<Lead> lead;
    std::optional<LeadQueue::Place> place_to_take;  // Until it joins the queue.
    bool has_thread = false;
    bool started = false;  // The queue has let it.
    Deadline last_news;
    etcd::Revision revision = 0;  // Of that news.
    Deadline last_change = last_news;
  };

  struct Ended {
    RunId run{};
    std::uint64_t version = 0;
    Deadline until;
  };

  void Refuse(const StoredEntry& stored);
  void Inquire(std::vector<RunId> runs);
  void StartDueLocked();
  void GiveThreadLocked(const LeadQueue::Start& start);
  Result<> AwaitTurn(RunId run, const std::stop_token& stop);
  void ForgetLocked(RunId run);
  void Tick(const std::stop_token& stop);

  const Catalog& catalog_;
  Engine& engine_;
  const unsigned slots_;
  const LeadQueue::Limits limits_;

  mutable std::mutex mutex_;
  LeadQueue queue_;
  std::map<RunId, Turn> turns_;
  std::deque<Ended> ended_;  // Lately, the oldest first.

  Wakeup wakeup_;
  WorkerPool chores_;
  WorkerPool running_;
  std::jthread ticker_;
};

}  // namespace tine
