#include "cluster/node/transient_roles.h"

#include <spdlog/spdlog.h>

#include <ranges>

#include "base/wakeup.h"
#include "cluster/config/data_folder.h"
#include "cluster/node/dispatch.h"
#include "cluster/node/gauge.h"
#include "cluster/node/transient_registry.h"
#include "cluster/node/view_of.h"

namespace tine {
namespace {

using namespace std::chrono_literals;
using enum ReportTransient::Purpose;

constexpr auto kReportPeriod = 1s;
constexpr auto kRetryPause = 250ms;
constexpr int kRenewalsPerLease = 4;
// By then a standing node that was itself at fault is no longer live, though the brake has held it.
constexpr int kLeasesOfSilence = 5;
constexpr auto kSavingPoll = 20ms;

TaskServices::Records RecordsThrough(TransientLink& link) {
  return {[](const Hash& /*hash*/) -> Result<Blob> { return Fail(ErrorKind::kNotFound, "this node has no vault"); },
          [&link](RunId run) { return link.Ask(FindHolders{run}); }, [&link] { return link.Ask(ReadConfig()); }};
}

}  // namespace

TransientRoles::TransientRoles(const NodeConfig& config, const Surroundings& surroundings)
    : link_(surroundings.link),
      on_news_(surroundings.on_news),
      memory_bytes_(config.memory_bytes),
      data_dir_(config.data_dir),
      health_({config.data_dir, config.cluster.lease, surroundings.disk_usage}, surroundings.transport,
              /*store=*/nullptr, /*membership=*/nullptr),
      peers_(surroundings.transport, health_, ViewOf(config.cluster, {}),
             std::bind_front(&TransientRoles::Handle, this)),
      pack_saver_(peers_, config.slots, config.data_dir / kSpillFolder),
      task_services_(peers_, pack_saver_, RecordsThrough(link_), config.cluster),
      // It keeps no program on its disk, since it would never hear that the run has been purged.
      engine_(surroundings.start_engine({config.id, config.slots, config.memory_bytes, config.data_dir / kSpillFolder,
                                         config.data_dir / kCheckpointFolder},
                                        task_services_, &surroundings.transport)) {
  ApplyNews();
  health_.Start({std::bind_front(&Peers::SetSilent, &peers_), std::bind_front(&Engine::ScaleTimeouts, engine_.get())});
  thread_ = std::jthread(std::bind_front(&TransientRoles::Run, this));
}

TransientRoles::~TransientRoles() {
  thread_ = {};
  health_.Stop();
  peers_.Cancel();
  pack_saver_.Stop();
}

Result<> TransientRoles::Check() const {
  const MutexLock lock(mutex_);
  return state_;
}

void TransientRoles::Leave(Deadline give_up) {
  engine_->SaveTasks(give_up);
  while (!pack_saver_.is_idle() && !Passed(give_up)) Sleep(kSavingPoll, {});
  thread_ = {};
  std::ignore = link_.Report(kLeave);  // Or its lease runs out.
}

void TransientRoles::Run(const std::stop_token& stop) {
  const Deadline::duration between_renewals = health_.lease() * kLeasesOfTransient / kRenewalsPerLease;
  Deadline next_renewal = After(between_renewals);
  bool was_in_touch = true;
  for (Deadline::duration pause = kRetryPause; Sleep(pause, stop);) {
    const Deadline began = After(0s);
    const bool renews = Passed(next_renewal);
    const Result<bool> has_news = link_.Report(renews ? kRegister : kListen);
    if (has_news && renews) next_renewal = began + between_renewals;
    if (has_news.value_or(false)) ApplyNews();
    const bool is_final =
        !has_news && (has_news.error().kind == ErrorKind::kAbort || has_news.error().kind == ErrorKind::kBadInput);
    if (Result<> state = is_final ? std::unexpected(has_news.error()) : CheckHealth(); !state) {
      const MutexLock lock(mutex_);
      state_ = std::move(state);
      return;
    }
    if (renews && std::exchange(was_in_touch, has_news.has_value()) && !has_news) {
      spdlog::warn("cannot stay registered: {}", has_news.error().message);
    }
    pause = health_.timeout_scale()(has_news ? kReportPeriod : kRetryPause);
    if (has_news) pause = std::min(pause, next_renewal - After(0s));
  }
}

void TransientRoles::ApplyNews() {
  const TransientLink::News news = link_.news();
  on_news_(news);
  const Neighbourhood& others = news.neighbourhood;
  ClusterView view = ViewOf(news.cluster, others.live, {}, others.transients);
  view.slow = {others.slow.begin(), others.slow.end()};
  task_services_.SetListedTools(news.cluster);
  health_.Update(view.live, {}, 0, {});
  peers_.SetView(view);
  engine_->SetPeers(view.ComputingNodes(), {others.distrusted.begin(), others.distrusted.end()});
}

Result<> TransientRoles::CheckHealth() {
  if (const health::Verdict disk = health_.own_disk_verdict(); disk.standing == health::Standing::kFailed) {
    return Fail(ErrorKind::kUnavailable, "{}", disk.reason);
  }
  const std::shared_ptr<const ClusterView> view = peers_.view();
  const auto is_cut_off = [&](NodeId node) { return view->silent.contains(node) && view->live.contains(node); };
  std::erase_if(silent_since_, [&](const auto& one) { return !is_cut_off(one.first); });
  for (const NodeId node : view->silent | std::views::filter(is_cut_off)) {
    const Deadline since = silent_since_.try_emplace(node, After(0s)).first->second;
    if (Passed(since + health_.timeout_scale()(kLeasesOfSilence * health_.lease()))) {
      return Fail(ErrorKind::kUnavailable, "it cannot reach {}; check the network", ToString(node));
    }
  }
  return {};
}

void TransientRoles::Handle(PeerRequest request, Rpc::Reply reply) {
  Dispatch(std::move(request), std::move(reply), [this]<class Request>(const Request& typed, Respond<Request> respond) {
    if constexpr (std::is_same_v<Request, Ping>) {
      respond(Done());
    } else if constexpr (std::is_same_v<Request, FlushPacks>) {
      respond(pack_saver_.Serve(typed));
    } else if constexpr (std::is_same_v<Request, PrepareAbort>) {
      respond(engine_->PrepareForAbort(typed.run, typed.is_first));
    } else if constexpr (std::is_same_v<Request, LookAtTests>) {
      RespondFrom(looks_, std::move(respond),
                  [this, typed] { return engine_->LookAtTests(typed.run, typed.only, typed.look); });
    } else if constexpr (std::is_same_v<Request, ShowLoad>) {
      RespondFrom(gauging_, std::move(respond), [this] {
        NodeLoad load = ReadWorkload(*engine_, peers_, memory_bytes_);
        std::error_code ignored;
        load.free_disk_bytes = std::filesystem::space(data_dir_, ignored).available;
        return load;
      });
    } else {
      respond(Fail(ErrorKind::kUnavailable, "{} is a transient node", ToString(peers_.self())));
    }
  });
}

}  // namespace tine
