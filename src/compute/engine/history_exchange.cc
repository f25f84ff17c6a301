#include "compute/engine/history_exchange.h"

namespace tine::engine {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kKeepers = 3;
constexpr std::size_t kAsked = 6;  // The ranks shift as nodes come and go.

// A night's lists may all begin at once, and one that goes without its history may end far later than the rest.
constexpr std::chrono::milliseconds kPatienceOfList = 3s;
constexpr std::chrono::milliseconds kPatienceOfOthers = 100ms;
// Once so few are unheard that one keeper at least has answered.
constexpr std::chrono::milliseconds kPatienceWithLast = 20ms;

// Below that level some nodes cannot be asked, and so all must be told.
bool CanAsk(const RunTicket& ticket) { return ticket.level >= kLevelOfCommands; }

std::vector<NodeId> BestRanked(const Hash& job, std::vector<NodeId> nodes, std::size_t count) {
  nodes = Rank(PlacementKey{std::hash<Hash>()(job)}, std::move(nodes));
  nodes.resize(std::min(nodes.size(), count));
  return nodes;
}

}  // namespace

void HistoryExchange::Save(const RunTicket& ticket, const HistoryFile& file, std::vector<NodeId> others) {
  if (transport_ == nullptr) return histories_.Save(file);  // Its process is about to end.
  histories_.SaveLater(file);
  const Bytes mail = ToWire(Mail{.run = ticket.run, .history = file});
  for (const NodeId node : BestRanked(file.job, std::move(others), CanAsk(ticket) ? kKeepers : SIZE_MAX)) {
    transport_->Send(node, Channel::kSchedule, mail);
  }
}

void HistoryExchange::BeginSearch(const RunTicket& ticket, std::vector<NodeId> others) {
  if (transport_ == nullptr || !CanAsk(ticket)) return;
  const Hash job = Histories::JobOf(ticket);
  const std::vector<NodeId> nodes = BestRanked(job, std::move(others), kAsked);
  {
    const MutexLock lock(mutex_);
    searches_[ticket.run] = {.job = job,
                             .give_up = After(ticket.job.tests ? kPatienceOfList : kPatienceOfOthers),
                             .asked = nodes.size(),
                             .unheard = {nodes.begin(), nodes.end()}};
  }
  const Bytes mail = ToWire(Mail{.run = ticket.run, .history_wanted = job});
  for (const NodeId node : nodes) transport_->Send(node, Channel::kSchedule, mail);
}

JobHistory HistoryExchange::Load(const RunTicket& ticket) {
  std::optional<AgedHistory> found;
  {
    const MutexLock lock(mutex_);
    for (auto search = searches_.find(ticket.run); search != searches_.end(); search = searches_.find(ticket.run)) {
      if (!search->second.unheard.empty() && !Passed(search->second.give_up)) {
        answered_.wait_until(mutex_, Deadline(search->second.give_up));
        continue;
      }
      found = std::move(search->second.youngest);
      searches_.erase(search);
    }
  }
  std::optional<AgedHistory> own = histories_.Read(Histories::JobOf(ticket));
  if (own && (!found || own->age < found->age)) found = std::move(own);
  return found ? Histories::Parse(found->contents).value_or(JobHistory()) : JobHistory();
}

void HistoryExchange::EndSearch(RunId run) {
  const MutexLock lock(mutex_);
  searches_.erase(run);
  answered_.notify_all();
}

void HistoryExchange::OnMail(NodeId from, const Mail& mail) {
  if (mail.history) histories_.SaveLater(*mail.history);
  if (mail.history_wanted) {
    reader_.Post([this, from, run = mail.run, job = *mail.history_wanted] {
      const Mail reply{.run = run, .history_found = histories_.Read(job).value_or(AgedHistory())};
      transport_->Send(from, Channel::kSchedule, ToWire(reply));
    });
  }
  if (!mail.history_found) return;
  const MutexLock lock(mutex_);
  const auto found = searches_.find(mail.run);
  if (found == searches_.end() || found->second.unheard.erase(from) == 0) return;
  Search& search = found->second;
  if (!mail.history_found->contents.empty() && (!search.youngest || mail.history_found->age < search.youngest->age)) {
    search.youngest = mail.history_found;
  }
  if (search.unheard.size() < kKeepers) search.give_up = std::min(search.give_up, After(kPatienceWithLast));
  answered_.notify_all();
}

}  // namespace tine::engine
