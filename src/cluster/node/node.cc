#include "cluster/node/node.h"

#include <future>

#include "cluster/config/node_network.h"
#include "cluster/node/crash_log.h"
#include "cluster/node/roles.h"
#include "execute/tool/confinement.h"

namespace tine {
namespace {

constexpr const char* kCrashFile = "crashes";
constexpr std::size_t kWebThreads = 4;
constexpr std::size_t kMostWebRequestsQueued = 64;
constexpr std::chrono::seconds kWebPatience{5};
constexpr std::chrono::seconds kLongestWebRequest{60};

}  // namespace

Node::Node(std::unique_ptr<NodeNetwork> network, std::unique_ptr<Roles> roles, Web web)
    : network_(std::move(network)),
      roles_(std::move(roles)),
      web_(std::move(web)),
      web_threads_(kWebThreads, kMostWebRequestsQueued) {}

Result<std::unique_ptr<Node>> Node::Start(const NodeConfig& config, Web web, MakeDigest make_digest) {
  // The port comes first: it keeps a second process of the same node away from the folder.
  std::unique_ptr<NodeNetwork> network = TRY(NodeNetwork::Open(config));
  const auto count_breaks = std::bind_front(&NodeNetwork::CountEtcdBreaks, network.get());
  std::unique_ptr<Roles> roles = TRY(Roles::Start(
      config,
      {network->transport(), network->store(), network->membership(), Engine::Start, health::DiskProbe::ProcessUsage(),
       std::bind_front(&NodeNetwork::Avoid, network.get()), std::bind_front(&NodeNetwork::RecoverEtcd, network.get()),
       std::bind_front(&NodeNetwork::DescribeMember, network.get()), count_breaks, config.cluster.site_etcd.has_value(),
       std::bind_front(&NodeNetwork::CountLostQuorums, network.get()),
       std::bind_front(&NodeNetwork::AllegianceOfMember, network.get()),
       std::bind_front(&NodeNetwork::VotesOfOtherMembers, network.get())}));
  roles->MakeDigestsBy(std::move(make_digest));
  roles->LimitSubmissions(std::bind_front(&NodeNetwork::CheckRoomInEtcd, network.get()));
  network->transport().ServeClients(std::bind_front(&Roles::Serve, roles.get()));
  network->transport().ServeProbes([&network = *network, &roles = *roles] {
    NodeStatus status = network.Status();
    status.ready &= roles.is_introduced();
    if (const auto proved = roles.proved_store().Check(); !proved) {
      status.ready = false;
      // A quorum comes first, and its member has said all that there is to say of that.
      if (status.waiting.empty() && network.HasQuorumIfSeated()) status.waiting = proved.error().message;
    }
    health::Verdict verdict = roles.health().own_verdict();
    if (const Result<> sound = roles.vault().state(); !sound) {
      status.ready = false;
      verdict.standing = health::Standing::kFailed;
      verdict.reason = fmt::format("its vault has failed ({}); check the disk", sound.error().message);
    }
    status.health = ToString(verdict.standing);
    status.health_reason = verdict.reason;
    status.has_runs = roles.engine().workload().runs > 0;
    status.is_saving_tasks = roles.engine().IsSavingTasks();
    status.tool_trouble = WhyToolsCannotBeConfined();
    return status;
  });
  std::unique_ptr<Node> node(new Node(std::move(network), std::move(roles), std::move(web)));
  node->network_->transport().ServeHttp(std::bind_front(&Node::Accept, node.get()));
  node->crash_log_ = std::make_unique<CrashLog>(node->roles_->catalog(), config.data_dir / kCrashFile);
  node->network_->Start();
  return node;
}

Node::~Node() {
  roles_->SaveTasks(After(kLongestSaving));
  stop_web_.request_stop();
  web_threads_.Stop();
  network_->Stop();
}

Bytes Node::Ask(const User& user, ByteView request, std::optional<Deadline> give_up) {
  const auto reply = std::make_shared<std::promise<Bytes>>();
  std::future<Bytes> future = reply->get_future();
  roles_->Serve(
      {user, ToBytes(request), [reply](Bytes bytes) { reply->set_value(std::move(bytes)); }, [] { return true; }});
  if (give_up && future.wait_until(*give_up) != std::future_status::ready) {
    return EncodeError({ErrorKind::kUnavailable, "no answer in time"});
  }
  return future.get();
}

Result<> Node::CheckNotRevoked(const User& user) { return roles_->CheckNotRevoked(user); }
bool Node::speaks_for_cluster() const { return roles_->config().PublishesRoster(network_->transport().self()); }

Result<> Node::CheckLevel() const { return network_->CheckLevel(); }
NodeStatus Node::status() const { return network_->transport().Status(); }
NodeLoad Node::load() const { return roles_->gauge().Read(); }

void Node::Accept(std::shared_ptr<BlockingStream> stream) {
  web_threads_.Post([this, stream = std::move(stream)] {
    const std::stop_callback interrupt(stop_web_.get_token(), [&] { stream->Interrupt(); });
    stream->Limit(After(kLongestWebRequest), kWebPatience);
    web_(*this, *stream);
  });
}

bool Node::removed() const { return network_->removed(); }

}  // namespace tine
