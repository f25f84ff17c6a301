#include "cluster/node/testing/simulated_cluster.h"

#include <spdlog/spdlog.h>

#include "cluster/config/plan.h"
#include "cluster/node/testing/round_trip.h"
#include "runs/run/run_id.h"

namespace tine::simulation {
namespace {

using namespace std::chrono_literals;

constexpr auto kClientPatience = 2s;
constexpr auto kRestartPause = 5s;

ClusterConfig PlanFor(std::uint32_t nodes) {
  std::vector<HostPort> addresses;
  for (std::uint32_t id = 0; id < nodes; ++id) addresses.push_back(SimulatedCluster::AddressOf(NodeId{id}));
  ClusterConfig config = PlanCluster(std::move(addresses)).value();
  config.lease = ClusterConfig().lease;
  return config;
}

ByteView Unsealed(const std::string& value) {
  constexpr std::size_t kSealBytes = 16;
  return AsBytes(value).first(value.size() - kSealBytes);
}

tine::Census CensusIn(const std::string& value) {
  return Decode<std::pair<std::uint8_t, tine::Census>>(Unsealed(value), "census").value().second;
}

std::optional<RunEntry> EntryIn(const std::string& key, const std::string& value) {
  if (!key.starts_with("/tine/runs/")) return std::nullopt;
  return DecodeEntry(Unsealed(value)).value();
}

// What is wrong with one write of a run's entry, if anything.
std::string_view FaultOf(NodeId writer, const RunEntry& before, const RunEntry& after,
                         const std::function<bool()>& may_seek_proof) {
  // In a new era, a run that was unfinished is put back or given up, by whoever finds it.
  if (after.era() > before.era() && before.stage < RunStage::kSettled) return {};
  if (after.stage < before.stage) return "its stage went back";
  if (after.stage == RunStage::kRemoved) return {};
  if (after.epoch < before.epoch) return "its epoch went back";
  if (before.results() != nullptr && (after.results() == nullptr || after.results()->file != before.results()->file)) {
    return "its result changed";
  }
  const bool names_log = after.log && (!before.log || before.log->generation != after.log->generation);
  const bool records = before.results() == nullptr && after.results() != nullptr;
  // A holder that seeks proof makes the write that the lead had proposed. A lead that ignored its epoch would make the
  // same, but with its proof in hand.
  const bool is_next_write = records && after.lead == before.lead && after.epoch == before.epoch &&
                             after.version == before.version + 1 && IsProposalKeptBy(writer, after);
  if ((names_log || records) && writer != before.lead.node && !(is_next_write && may_seek_proof())) {
    return "a lead that had been replaced wrote to it";
  }
  if (names_log && after.log->generation.epoch != after.epoch) return "its log is from an earlier epoch";
  return {};
}

bool NamesTransientNode(const RunEntry& entry) {
  std::vector<NodeId> nodes = entry.Holders();
  const auto add = [&](const std::vector<NodeId>& more) { nodes.insert(nodes.end(), more.begin(), more.end()); };
  add({entry.lead.node});
  if (entry.log) add(NodesOf(entry.log->replicas));
  if (entry.progress) add(entry.progress->holders), add(entry.progress->pack_holders);
  return std::ranges::any_of(nodes, IsTransient);
}

// A holder cannot know whether etcd has forgotten choosing its proposal. It must never replace a result that was
// chosen.
bool PutsBackProposal(NodeId writer, const RunEntry& before, const RunEntry& after) {
  return IsOnlyProposed(after) && (before.stage == RunStage::kOpen || IsOnlyProposed(before)) &&
         std::ranges::count(after.results()->holders, writer, &Member::node) > 0;
}

}  // namespace

SimulatedCluster::SimulatedCluster(std::uint64_t seed, std::uint32_t nodes, std::uint32_t slots,
                                   const std::filesystem::path& folder)
    : ComputeWorld(seed, nodes, slots, /*other_hosts=*/2),
      folder_(folder),
      etcd_(threads_,
            {std::bind_front(&SimulatedCluster::disk, this), std::bind_front(&SimulatedCluster::CheckWrite, this),
             std::bind_front(&SimulatedCluster::OnForgotten, this),
             std::bind_front(&SimulatedCluster::OnRestored, this)}),
      config_(PlanFor(nodes)),
      processes_(nodes) {
  for (std::uint32_t id = 0; id <= nodes; ++id) disks_.emplace_back(folder / std::to_string(id));
  for (std::uint32_t id = 0; id < nodes; ++id) Boot(NodeId{id});
  At({}, [this] {
    if (!has_site_etcd_) return;
    etcd_.Found(etcd_host(), kSiteToken, {etcd_host()});
    etcd_.Start(etcd_host());
  });
}

void SimulatedCluster::KeepSpares(std::uint32_t count) {
  config_ = PlanFor(node_count() - count);
  fewest_nodes_ = config_.nodes.size();
}

void SimulatedCluster::Define(RunId run, schedule::testing::ModelProgram program) {
  jobs_[run].program = std::move(program);
  copies_due_[run] = std::min(kCopies, fewest_nodes_);
}

std::size_t SimulatedCluster::CopiesDue(RunId run) const {
  return std::min(copies_due_.contains(run) ? copies_due_.at(run) : kCopies, config_.AllNodes().size());
}

bool SimulatedCluster::HaveEarlyRunsBeenCopied() const {
  return std::ranges::all_of(entries_, [&](const auto& run) {
    const RunEntry& entry = run.second;
    if (CopiesDue(entry.id) == kCopies || entry.stage == RunStage::kRemoved) return true;
    return entry.stage == RunStage::kSettled && (!IsAnswer(entry.status) || entry.acknowledged());
  });
}

NodeId SimulatedCluster::AnyNode() {
  while (true) {
    const auto node = NodeId(Below(config_.nodes.size()));
    if (config_.state(node) != NodeState::kRemoved) return node;
  }
}

Roles* SimulatedCluster::roles(NodeId node) { return process(node) != nullptr ? &process(node)->roles() : nullptr; }

Result<Bytes> SimulatedCluster::Ask(NodeId node, const Bytes& request, const User& user) {
  const auto served_by = std::make_shared<SimulatedProcess*>();
  const auto serve = [=, this](const auto& reply) {
    if (process(node) == nullptr) return reply(Fail(ErrorKind::kUnavailable, "connection refused"));
    *served_by = process(node);
    const auto finish = [=](Bytes bytes) {
      *served_by = nullptr;
      reply(std::move(bytes));
    };
    threads_.Start(node, [=, this] { roles(node)->Serve({user, request, finish, [] { return true; }}); });
  };
  const NodeId asker = threads_.current()->node;
  const auto is_being_served = [&] {
    return *served_by != nullptr && *served_by == process(node) && !paused(node) && Reaches(node, asker);
  };
  return RoundTrip<Bytes>(threads_, node, Line::kBulk, up(node) ? kClientPatience : 0s, serve, is_being_served);
}

void SimulatedCluster::Breach(std::string what) {
  if (!breach_) breach_ = fmt::format("at {:.3f} s, {}", now() / 1.0s, what.substr(0, 2000));
}

const ClusterConfig& SimulatedCluster::latest_config() const {
  const ClusterConfig* latest = &config_;
  for (const SimulatedProcess* process : processes_) {
    if (process != nullptr && process->cluster().generation > latest->generation) latest = &process->cluster();
  }
  return *latest;
}

// The nodes may know of a change whose reply the administrator never got.
void SimulatedCluster::OnRestored() {
  was_restored_while_two_were_leaving_ |= latest_config().NodesIn(NodeState::kDraining).size() >= 2;
}

void SimulatedCluster::OnCrash(NodeId node) {
  ComputeWorld::OnCrash(node);
  if (IsTransient(node)) {
    transients_[node] = nullptr;
    return checkpoints(node).clear();
  }
  processes_[std::to_underlying(node)] = nullptr;
  for (SimulatedProcess* other : processes_) {
    if (other != nullptr) other->wire().Hint(node, dice().OneIn(4) ? Wire::kConnectionPatience : 2ms);
  }
}

void SimulatedCluster::OnRestart(NodeId node) {
  ComputeWorld::OnRestart(node);
  IsTransient(node) ? BootTransient(node) : Boot(node);
}

NodeId SimulatedCluster::AddTransient() {
  const NodeId node{kFirstTransientId + static_cast<std::uint32_t>(transients_.size())};
  transients_[node] = nullptr;
  OnRestart(node);
  return node;
}

void SimulatedCluster::BootTransient(NodeId id) {
  threads_.Start(id, [=, this] {
    const User pool{"spot", {Pool{std::to_underlying(id), 1}.Group()}};
    auto* started = new TransientProcess(
        threads_, {.id = id, .data_dir = ScratchFolder(), .slots = slots(), .cluster = config_},
        std::bind_front(&SimulatedCluster::WireOf, this),
        [=, this](NodeId node, const HostPort& /*address*/, const Bytes& request) { return Ask(node, request, pool); });
    started->Join(node(id));
    transients_[id] = started;
  });
}

Wire* SimulatedCluster::WireOf(NodeId node) {
  if (IsTransient(node)) return transient(node) != nullptr ? &transient(node)->wire() : nullptr;
  return process(node) != nullptr ? &process(node)->wire() : nullptr;
}

ModelEngine* SimulatedCluster::EngineOf(NodeId node) {
  if (IsTransient(node)) return transient(node) != nullptr ? &transient(node)->engine() : nullptr;
  return process(node) != nullptr ? &process(node)->engine() : nullptr;
}

void SimulatedCluster::Boot(NodeId id) {
  threads_.Start(id, [=, this, folder = disk(id).Mount()] {
    while (std::to_underlying(id) >= config_.nodes.size()) threads_.Sleep(1s);
    const unsigned injuries = disk(id).injuries();
    const NodeConfig config{.id = id,
                            .data_dir = folder,
                            .slots = slots(),
                            .cluster = ClusterConfig::Load(folder / kClusterFile).value_or(config_)};
    auto* started = new SimulatedProcess(etcd_, config, has_site_etcd_ ? std::optional(etcd_host()) : std::nullopt,
                                         std::bind_front(&SimulatedCluster::WireOf, this));
    if (const Result<> opened = started->Open(node(id)); !opened) {
      const DiskTrouble* trouble = disk_trouble(id);
      // Only a disk that is failing, or that lost files or rotted during this very start, is an excuse.
      if ((trouble != nullptr && trouble->fails) || disk(id).injuries() != injuries) {
        return At({}, [=, this] { Crash(id, kRestartPause); });
      }
      return Breach(fmt::format("{} cannot start: {}", ToString(id), opened.error().message));
    }
    processes_[std::to_underlying(id)] = started;
    started->Start();
  });
}

void SimulatedCluster::WithEngine(NodeId node, std::function<void(ModelEngine&)> use) {
  threads_.Start(node, [this, node, use = std::move(use)] {
    while (EngineOf(node) == nullptr) threads_.Sleep(10ms);
    use(*EngineOf(node));
  });
}

int SimulatedCluster::CountStartsOfChildren(RunId run) const {
  int count = 0;
  for (const auto& [task, starts] : jobs_.at(run).starts) count += task.is_root() ? 0 : starts;
  return count;
}

bool SimulatedCluster::HaveSameAnswer(RunId run, Epoch one, Epoch other) const {
  return answers_.contains({run, one}) && answers_.contains({run, other}) &&
         answers_.at({run, one}) == answers_.at({run, other});
}

void SimulatedCluster::OnRootEnded(NodeId lead, const schedule::RootEnded& ended) {
  if (const auto* answer = std::get_if<schedule::Answer>(&ended.ending))
    answers_[{ended.run, ended.epoch}] = *answer->bytes;
  WithEngine(lead, [=](ModelEngine& engine) { engine.OnRootEnded(ended); });
}

void SimulatedCluster::OnTaskEnded(NodeId node, RunId run, const schedule::Finished& finished) {
  WithEngine(node, [=](ModelEngine& engine) { engine.SaveTask(run, finished); });
}

bool SimulatedCluster::MayBePacked(NodeId node, RunId run, const Ref& ref) {
  const std::shared_ptr<SavedTasks> saved = EngineOf(node) != nullptr ? EngineOf(node)->saved(run) : nullptr;
  return saved && saved->MayHave(ref);
}

void SimulatedCluster::Unpack(NodeId node, const schedule::LoadPacked& load, std::function<void(const Bytes&)> then) {
  WithEngine(node, [=](ModelEngine& engine) {
    const std::shared_ptr<SavedTasks> saved = engine.saved(load.run);
    if (const Result<Blob> blob = saved ? saved->Get(load.ref) : std::unexpected(Error())) then(ToBytes(blob->bytes()));
  });
}

void SimulatedCluster::OnLeadDoubted(NodeId doubter, const RunTicket& ticket) {
  WithEngine(doubter, [=](ModelEngine& engine) { engine.DoubtLead(ticket); });
}

void SimulatedCluster::Load(NodeId node, const schedule::LoadSaved& load, std::function<void(Result<Bytes>)> then) {
  WithEngine(node, [=](ModelEngine& engine) { then(engine.Load(load)); });
}

void SimulatedCluster::ReadClock(NodeId node, const RunTicket& ticket, const schedule::testing::ClockReading& reading,
                                 std::function<void(Result<Duration>)> then) {
  WithEngine(node, [=, this](ModelEngine& engine) {
    const Result<Duration> time = engine.ReadClock(ticket, reading);
    // A run that etcd has forgotten, and that nobody was told the answer of, may start again with another log.
    if (time && !forgotten_.contains(ticket.run) &&
        used_readings_.try_emplace({ticket.run, reading.task, reading.position}, *time).first->second != *time) {
      Breach(fmt::format("run {}: a logged value changed after a task had used it", ToString(ticket.run)));
    }
    then(time);
  });
}

void SimulatedCluster::CheckWrite(NodeId writer, const etcd::Put& put) {
  if (put.key == "/tine/census") {
    census_ = CensusIn(put.value);
  }
  const std::optional<RunEntry> written = EntryIn(put.key, put.value);
  if (!written) return;
  const RunEntry& entry = *written;
  if (NamesTransientNode(entry)) Breach(fmt::format("run {}: it depends on a transient node", ToString(entry.id)));
  accepted_in_.try_emplace(entry.id, entry.era());
  RunEntry& known = entries_.try_emplace(entry.id, entry).first->second;
  spdlog::debug("run {}: {} writes stage {} after {}, in version {:x} after {:x}", ToString(entry.id), ToString(writer),
                std::to_underlying(entry.stage), std::to_underlying(known.stage), entry.version, known.version);
  const RunEntry before = std::exchange(known, entry);
  const bool is_in_doubt = census_ && entry.era() < census_->era;
  const bool puts_back_proposal = is_in_doubt && PutsBackProposal(writer, before, entry);
  // A holder that seeks proof writes a proposal too, though the other holders may never have had it.
  const bool writes_proposal = may_lose_proposals_ && before.stage == RunStage::kOpen && IsUnconfirmed(entry);
  if (puts_back_proposal || writes_proposal) only_proposed_.insert(entry.id);
  // etcd never chose that result, so it need not have had all its copies. Once it has had them, it must stay.
  const bool gives_up = IsUnconfirmed(before) && WasGivenUp(entry);
  const bool gives_up_proposal = gives_up && only_proposed_.contains(entry.id);
  if (before.stage == RunStage::kOpen && entry.stage == RunStage::kRecorded) NoteRecorded(entry);
  if (gives_up && HasLostAllCopiesOfAPart(entry.id)) return;
  const auto may_seek_proof = [&] { return roles(writer) == nullptr || !roles(writer)->proved_store().Check(); };
  const std::string_view fault =
      puts_back_proposal || gives_up_proposal ? "" : FaultOf(writer, before, entry, may_seek_proof);
  // What etcd has lost is put back by whoever has it. Of such a run, only what clients are told can be judged.
  if (!fault.empty() && !forgotten_.contains(entry.id)) Breach(fmt::format("run {}: {}", ToString(entry.id), fault));
  const auto is_short = [&](const Part& part) { return part.holders.size() < CopiesDue(entry.id); };
  // What was shown may lack only the copy of one node that is away.
  const auto lacks_two = [&](const Part& part) { return part.holders.size() + 1 < CopiesDue(entry.id); };
  if (before.stage == RunStage::kOpen && entry.stage == RunStage::kRecorded && entry.must_keep_progress() &&
      std::ranges::any_of(entry.parts, lacks_two)) {
    Breach(fmt::format("run {}: what it had shown was recorded with too few copies", ToString(entry.id)));
  }
  if (entry.progress && entry.progress != before.progress && !is_in_doubt &&
      entry.progress->holders.size() < CopiesDue(entry.id)) {
    Breach(fmt::format("run {}: its progress was saved with too few copies", ToString(entry.id)));
  }
  // One that was being aborted makes do with fewer, and is put back as open if etcd forgets it, only to be aborted
  // again.
  const bool may_be_put_back = forgotten_.contains(entry.id) && entry.epoch > Epoch{} && is_in_doubt;
  const bool needs_copies = entry.stage == RunStage::kOpen ? !may_be_put_back : IsAnswer(entry.status);
  if (needs_copies && std::ranges::any_of(entry.parts, is_short)) {
    Breach(fmt::format("run {}: it was written with too few copies", ToString(entry.id)));
  }
}

void SimulatedCluster::NoteRecorded(const RunEntry& entry) {
  auto& parts = recorded_on_[entry.id] = {};
  for (const Part& part : entry.parts) {
    if (!part.is_proved() || part.holders.size() < kCopies) continue;
    auto& disks = parts.emplace_back();
    for (const Member& holder : part.holders) disks[holder.node] = disk(holder.node).times_emptied();
  }
}

bool SimulatedCluster::HasLostAllCopiesOfAPart(RunId run) {
  const auto was_emptied = [&](const auto& holder) { return disk(holder.first).times_emptied() > holder.second; };
  return std::ranges::any_of(recorded_on_[run],
                             [&](const auto& holders) { return std::ranges::all_of(holders, was_emptied); });
}

void SimulatedCluster::OnForgotten(const std::vector<etcd::Entry>& left) {
  std::map<RunId, RunEntry> entries;
  census_.reset();
  for (const etcd::Entry& stored : left) {
    if (stored.key == "/tine/census") census_ = CensusIn(stored.value);
    if (const std::optional<RunEntry> entry = EntryIn(stored.key, stored.value)) entries[entry->id] = *entry;
  }
  for (const auto& [run, entry] : entries_) {
    if (!entries.contains(run) || Encode(entries.at(run)) != Encode(entry)) forgotten_.insert(run);
  }
  for (const auto& [run, entry] : entries) {
    if (!entries_.contains(run)) forgotten_.insert(run);
  }
  entries_ = std::move(entries);
}

}  // namespace tine::simulation
