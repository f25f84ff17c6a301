#include "cluster/node/transient_node.h"

#include <spdlog/spdlog.h>
#include <unistd.h>

#include <random>

#include "base/small_file.h"
#include "base/wakeup.h"
#include "cluster/config/data_folder.h"
#include "cluster/config/node_network.h"
#include "cluster/node/node.h"
#include "cluster/node/transient_roles.h"
#include "execute/tool/confinement.h"
#include "net/client_connection.h"
#include "net/pool.h"
#include "net/socket.h"

namespace tine {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;

constexpr auto kPatience = 2s;      // With a standing node that says nothing.
constexpr auto kLongestCall = 30s;  // To one that says that it is working.
constexpr auto kFirstPause = 100ms;
constexpr auto kLongestPause = 2s;

// Keeps its connection for as long as it is asked for the same node.
class Caller {
 public:
  Caller(Credentials credentials, TimeoutScale scale) : credentials_(std::move(credentials)), scale_(scale) {}

  Result<Bytes> Call(NodeId node, const HostPort& address, const Bytes& request) {
    const std::chrono::milliseconds patience = scale_(std::chrono::milliseconds(kPatience));
    if (std::exchange(node_, node) != node) connection_.reset();
    if (!connection_) connection_ = TRY(ClientConnection::Open(node, address, credentials_, After(patience)));
    Result<Bytes> reply = connection_->Call(request, After(kLongestCall), patience);
    if (!reply) connection_.reset();
    return reply;
  }

 private:
  const Credentials credentials_;
  const TimeoutScale scale_;
  NodeId node_{};
  std::optional<ClientConnection> connection_;
};

Result<HostPort> WithDefaults(HostPort address, const ClusterConfig& cluster) {
  if (address.port == 0) address.port = cluster.nodes[0].port;
  if (!address.host.empty()) return address;
  Result<std::string> own;
  for (const NodeId node : cluster.AllNodes()) {
    if ((own = OwnAddressTowards(cluster.address(node)))) return HostPort{*own, address.port};
  }
  return Fail(ErrorKind::kBadInput, "cannot tell how the cluster reaches this host ({}); give --address",
              own.error().message);
}

// Its name is that of the node's address, so that the next node there deletes what one that was killed has left.
class ScratchFolder {
 public:
  ScratchFolder(const fs::path& root, const HostPort& address)
      : path_(root / fmt::format("tine-{}-{}", getuid(), address.ToString())) {}
  ScratchFolder(const ScratchFolder&) = delete;
  ScratchFolder& operator=(const ScratchFolder&) = delete;
  ~ScratchFolder() {
    std::error_code ignored;
    if (lock_) fs::remove_all(path_, ignored);
  }

  Result<> Open() {
    lock_ = TRY(LockDataFolder(path_));
    for (const char* name : {kSpillFolder, kCheckpointFolder}) {
      std::error_code error;
      fs::remove_all(path_ / name, error);
      if (error) return Fail(ErrorKind::kBadInput, "cannot empty {}: {}", path_.native(), error.message());
    }
    return MakeSyncedFolder(path_ / kSpillFolder);
  }
  [[nodiscard]] const fs::path& path() const { return path_; }

 private:
  const fs::path path_;
  Fd lock_;
};

class RunningNode final : public TransientNode {
 public:
  RunningNode(const Options& options, const ClientConfig& pool, const HostPort& address, const NodeResources& resources)
      : config_{.listen = ListenAddress(address),
                .credentials = pool.credentials.folder(),
                .slots = resources.slots.value(),
                .memory_bytes = resources.memory_bytes.value()},
        folder_(options.data_root, address),
        caller_(pool.credentials, scale_),
        link_(pool.cluster, {address, config_.slots, NewNonce()}, std::bind_front(&Caller::Call, &caller_)) {}
  RunningNode(const RunningNode&) = delete;
  RunningNode& operator=(const RunningNode&) = delete;

  ~RunningNode() override {
    if (roles_) roles_->Leave(After(Node::kLongestSaving));
    if (!roles_ && IsTransient(config_.id)) std::ignore = link_.Report(ReportTransient::Purpose::kLeave);
    if (transport_) transport_->Stop();
  }

  Result<> Start(const std::stop_token& stop) {
    TRY(ListenOn(config_.listen));  // So that it takes no id in vain.
    TRY(folder_.Open());
    KeepFromTools(folder_.path());
    KeepFromTools(config_.credentials);
    TRY(Register(stop));
    config_.id = link_.news().id;
    config_.cluster = link_.news().cluster;
    config_.data_dir = folder_.path();
    level_ = config_.cluster.level;
    TRY(config_.cluster.CheckLevel());
    TransportOptions options = TransportOptionsFor(config_, level_);
    options.timeout_scale = scale_;
    const Credentials credentials = TRY(Credentials::Load(config_.credentials, Pool::IdentityFile(config_.id)));
    transport_ = TRY(TlsTransport::Open(std::move(options), credentials));
    roles_.emplace(config_,
                   TransientRoles::Surroundings{*transport_, link_, Engine::Start, health::DiskProbe::ProcessUsage(),
                                                std::bind_front(&RunningNode::OnNews, this)});
    transport_->ServeProbes([] { return NodeStatus{.release = std::string(OwnRelease()), .levels = OwnLevels()}; });
    transport_->Start();
    spdlog::info("joined as {}, listening on {}, with {} slots", ToString(config_.id), config_.listen.ToString(),
                 config_.slots);
    return {};
  }

  [[nodiscard]] Result<> Check() const override {
    TRY(ClusterConfig{.level = level_}.CheckLevel());
    return roles_->Check();
  }

 private:
  static std::int64_t NewNonce() {
    std::random_device entropy;
    return std::uniform_int_distribution<std::int64_t>()(entropy);
  }

  Result<> Register(const std::stop_token& stop) {
    bool has_said_why = false;
    for (std::chrono::milliseconds pause = kFirstPause;; pause = std::min<decltype(pause)>(2 * pause, kLongestPause)) {
      const Result<bool> reported = link_.Report(ReportTransient::Purpose::kRegister);
      if (reported) return {};
      if (reported.error().kind == ErrorKind::kBadInput) return std::unexpected(reported.error());
      if (pause == kLongestPause && !std::exchange(has_said_why, true)) {
        spdlog::warn("cannot join yet, and will keep trying: {}", reported.error().message);
      }
      if (!Sleep(pause, stop)) return Fail(ErrorKind::kCancelled, "stopped");
    }
  }

  void OnNews(const TransientLink::News& news) {
    level_ = news.cluster.level;
    ApplyToTransport(news.cluster, *transport_);
    transport_->SetTransients(addresses_.Update(news.neighbourhood.transients, news.cluster.revocations));
  }

  NodeConfig config_;
  ScratchFolder folder_;
  const TimeoutScale scale_;
  Caller caller_;
  TransientLink link_;
  std::atomic<Level> level_;
  TransientAddresses addresses_;
  std::unique_ptr<TlsTransport> transport_;
  std::optional<TransientRoles> roles_;
};

}  // namespace

Result<std::unique_ptr<TransientNode>> TransientNode::Join(const Options& options, const std::stop_token& stop) {
  const ClientConfig pool = TRY(ClientConfig::Load(options.pool));
  if (!Pool::Of(pool.credentials.user())) {
    return Fail(ErrorKind::kBadInput, "{} is not a pool's folder; the administrator makes one with `{}`",
                options.pool.native(), "tine cluster add-pool");
  }
  auto node = std::make_unique<RunningNode>(options, pool, TRY(WithDefaults(options.address, pool.cluster)),
                                            TRY(options.resources.OnThisHost()));
  TRY(node->Start(stop));
  return node;
}

}  // namespace tine
