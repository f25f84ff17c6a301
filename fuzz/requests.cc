// The requests of clients and of other nodes, served by a real node with a real vault.

#include <spdlog/spdlog.h>

#include <future>

#include "choices.h"
#include "cluster/etcd/memory_store.h"
#include "cluster/node/roles.h"
#include "data/store/memory_blobs.h"
#include "net/testing/memory_network.h"
#include "target.h"

namespace tine::fuzz {
namespace {

constexpr NodeId kServer{0};
constexpr NodeId kForger{1};

// A cluster of one node, and a peer from outside it.
struct Scene {
  explicit Scene(const std::filesystem::path& folder) {
    const NodeConfig config = {
        .data_dir = folder, .slots = 1, .memory_bytes = 64 << 20, .cluster = {.nodes = {HostPort()}}};
    server = Roles::Start(config, {network.transport(kServer), store, membership, Engine::Start}).value();
    for (const NodeId node : {kServer, kForger}) network.Set(node, MemoryNetwork::State::kUp);
    membership.Start();
    while (membership.live().empty()) std::this_thread::yield();
  }
  ~Scene() {
    membership.Stop();
    for (const NodeId node : {kServer, kForger}) network.Set(node, MemoryNetwork::State::kDead);
    forger.Cancel();
  }

  MemoryNetwork network{2};
  etcd::MemoryStore store;
  etcd::Membership membership{store, {.self = kServer, .publishes_roster = true}};
  Rpc forger{network.transport(kForger), Channel::kCatalog, [](NodeId, const Bytes&, const Rpc::Reply&) {}};
  std::unique_ptr<Roles> server;
};

// Some requests are held until there is news, so this does not wait long.
void AwaitReply(const std::function<void(Rpc::Reply)>& send) {
  const auto replied = std::make_shared<std::promise<void>>();
  send([replied](const Bytes&) { replied->set_value(); });
  replied->get_future().wait_for(std::chrono::milliseconds(20));
}

}  // namespace

void Try(ByteView input) {
  spdlog::set_level(spdlog::level::off);
  Choices choices(input);
  Scene scene(FreshFolder());
  const auto ask_as_peer = [&](const PeerRequest& request) {
    AwaitReply([&](const Rpc::Reply& reply) {
      scene.forger.Call(kServer, EncodeRequest(request), After(std::chrono::minutes(1)), [reply](auto) { reply({}); });
    });
  };
  const PutBlobs put = {{ToBytes(AsBytes("not a program")), Encode(std::uint8_t{1}, choices.Any<SavedResults>())}};
  MemoryBlobs copies;
  for (const Bytes& blob : put.blobs) choices.Keep(copies, blob);
  ask_as_peer(put);

  while (!choices.done()) {
    if (choices.OneIn(2)) {
      const Bytes request = choices.Damage(EncodeRequest(choices.Any<UserRequest>()));
      const char* user = choices.OneIn(4) ? "bob" : "alice";
      AwaitReply([&](const Rpc::Reply& reply) { scene.server->Serve({{user}, request, reply, [] { return true; }}); });
    } else {
      ask_as_peer(choices.Any<PeerRequest>());
    }
  }
}

}  // namespace tine::fuzz
