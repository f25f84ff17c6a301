#include "net/tls_transport.h"

#include <gmock/gmock.h>

#include <dlfcn.h>
#include <netdb.h>

#include <future>
#include <map>
#include <mutex>

#include "base/codec.h"
#include "net/testing/test_nodes.h"

namespace {

constexpr std::string_view kUnansweredName = "unanswered.invalid";
std::atomic<bool> name_server_is_asked = false;
std::atomic<bool> name_server_hangs = true;

}  // namespace

// In place of the C library's.
extern "C" int getaddrinfo(const char* name, const char* service, const addrinfo* hints, addrinfo** found) {
  static const auto kReal = reinterpret_cast<decltype(&getaddrinfo)>(dlsym(RTLD_NEXT, "getaddrinfo"));
  if (name != kUnansweredName) return kReal(name, service, hints, found);
  name_server_is_asked = true;
  name_server_hangs.wait(true);
  return EAI_AGAIN;
}

namespace tine {
namespace {

using std::chrono::milliseconds;
using testing::ElementsAre;
using testing::HasSubstr;

constexpr NodeId kA{0}, kB{1};

Bytes Pattern(std::size_t size) {
  Bytes bytes(size);
  for (std::size_t i = 0; i < size; ++i) bytes[i] = static_cast<std::uint8_t>(i * 31 + i / 251 + size);
  return bytes;
}

int OpenSockets() {
  int sockets = 0;
  std::error_code closed_meanwhile;
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd")) {
    sockets += entry.is_socket(closed_meanwhile);
  }
  return sockets;
}

// A started transport that records what it is told. Its bulk handler waits for `gate`.
class Peer {
 public:
  Peer(const TestNodes& nodes, NodeId id, TransportOptions options = {})
      : transport(nodes.Open(id, std::move(options))) {
    for (const Channel channel : {Channel::kSchedule, Channel::kBlobs}) {
      transport->Listen(channel, [this, channel](NodeId from, Bytes message) {
        Record([&] { received_[{from, channel}].push_back(std::move(message)); });
        if (IsBulk(channel)) const std::lock_guard wait(gate);
      });
    }
    transport->OnLoss([this](NodeId peer) { Record([&] { ++losses_[peer]; }); });
    transport->Start();
  }
  ~Peer() { transport->Stop(); }

  std::size_t Count(NodeId from, Channel channel) {
    return Record([&] { return received_[{from, channel}].size(); });
  }
  std::vector<Bytes> Await(NodeId from, Channel channel, std::size_t count) {
    EXPECT_TRUE(Eventually([&] { return Count(from, channel) >= count; }));
    return Record([&] { return received_[{from, channel}]; });
  }
  int Losses(NodeId peer) {
    return Record([&] { return losses_[peer]; });
  }

  const std::unique_ptr<TlsTransport> transport;
  std::mutex gate;

 private:
  template <class F>
  std::invoke_result_t<F> Record(const F& access) {
    const std::lock_guard lock(mutex_);
    return access();
  }

  std::mutex mutex_;
  std::map<std::pair<NodeId, Channel>, std::vector<Bytes>> received_;
  std::map<NodeId, int> losses_;
};

// Closes idle connections within milliseconds, yet is patient with a slow machine.
const TransportOptions kRestless{.beat = milliseconds(2), .silent_beats = 60'000, .idle_beats = 1};

TEST(TlsTransport, DeliversMessagesOfEverySizeInOrderBothWaysAndToItself) {
  const TestNodes nodes(2);
  Peer a(nodes, kA), b(nodes, kB);
  std::vector<Bytes> messages;
  for (const int size : {0, 1, 16'377, 16'378, 16'379, 16'384, 0, 65'536, 262'144, 262'145, 3, 30 << 20, 2}) {
    messages.push_back(Pattern(size));
  }
  for (const Channel channel : {Channel::kSchedule, Channel::kBlobs}) {
    for (const Bytes& message : messages) {
      a.transport->Send(kB, channel, message);
      b.transport->Send(kA, channel, message);
      a.transport->Send(kA, channel, message);
    }
    EXPECT_TRUE(b.Await(kA, channel, messages.size()) == messages);
    EXPECT_TRUE(a.Await(kB, channel, messages.size()) == messages);
    EXPECT_TRUE(a.Await(kA, channel, messages.size()) == messages);
  }
  EXPECT_EQ(a.Losses(kB) + b.Losses(kA), 0);
}

TEST(TlsTransport, ControlPassesBulkThatIsStuck) {
  const TestNodes nodes(2);
  Peer a(nodes, kA), b(nodes, kB);
  const std::lock_guard stuck(b.gate);
  for (int i = 0; i < 32; ++i) a.transport->Send(kB, Channel::kBlobs, Bytes(1 << 20));
  a.transport->Send(kB, Channel::kSchedule, {1});
  EXPECT_THAT(b.Await(kA, Channel::kSchedule, 1), ElementsAre(Bytes{1}));
}

TEST(TlsTransport, HintsAtAPeerThatEndsAndReachesItsSuccessor) {
  const TestNodes nodes(2);
  Peer a(nodes, kA);
  std::optional<Peer> b(std::in_place, nodes, kB);
  b->transport->Send(kA, Channel::kSchedule, {1});
  a.Await(kB, Channel::kSchedule, 1);
  b.reset();
  ASSERT_TRUE(Eventually([&] { return a.Losses(kB) == 1; }));

  a.transport->Send(kB, Channel::kSchedule, {2});
  ASSERT_TRUE(Eventually([&] { return a.Losses(kB) == 2; }));

  b.emplace(nodes, kB);
  a.transport->Send(kB, Channel::kSchedule, {3});
  EXPECT_THAT(b->Await(kA, Channel::kSchedule, 1), ElementsAre(Bytes{3}));
}

TEST(TlsTransport, HintsAtAPeerThatFallsSilent) {
  const TestNodes nodes(2);
  Peer a(nodes, kA, {.beat = milliseconds(100)}), b(nodes, kB);
  const std::lock_guard stuck(b.gate);
  a.transport->Send(kB, Channel::kBlobs, {1});
  EXPECT_TRUE(Eventually([&] { return a.Losses(kB) > 0; }));
}

TEST(TlsTransport, KeepsTheConnectionToAPeerThatIsOnlySlow) {
  const TestNodes nodes(2);
  Peer a(nodes, kA, {.beat = milliseconds(100), .idle_beats = 60'000}), b(nodes, kB);
  a.transport->ServeProbes([] { return NodeStatus(); });
  const std::lock_guard stuck(b.gate);
  ASSERT_TRUE(Eventually([&] {
    if (a.transport->Status().connections == 0) a.transport->Send(kB, Channel::kBlobs, {1});
    return b.Count(kA, Channel::kBlobs) > 0;
  }));
  ASSERT_TRUE(Eventually([&, before = a.Losses(kB)] { return a.Losses(kB) > before; }));
  EXPECT_EQ(a.transport->Status().connections, 1);
}

TEST(TlsTransport, HintsAtAPeerThatAcceptsButNeverAnswers) {
  const TestNodes nodes(2);
  Peer a(nodes, kA, {.beat = milliseconds(10)});
  const auto never_started = nodes.Open(kB);
  a.transport->Send(kB, Channel::kSchedule, {1});
  EXPECT_TRUE(Eventually([&] { return a.Losses(kB) > 0; }));
}

TEST(TlsTransport, AnswersOnThePeersConnectionOnceItsOwnHasFailed) {
  const TestNodes nodes(3);
  Peer a(nodes, kA, {.beat = std::chrono::minutes(1)}), b(nodes, kB, {.beat = std::chrono::minutes(1)});
  auto never_started = nodes.Open(NodeId{2});
  a.transport->SetNodes({nodes.address(kA), nodes.address(NodeId{2})}, {});
  a.transport->Send(kB, Channel::kSchedule, {1});
  b.transport->Send(kA, Channel::kSchedule, {2});
  a.Await(kB, Channel::kSchedule, 1);
  never_started.reset();
  ASSERT_TRUE(Eventually([&] { return a.Losses(kB) > 0; }));

  b.transport->Send(kA, Channel::kSchedule, {3});
  a.Await(kB, Channel::kSchedule, 2);
  a.transport->Send(kB, Channel::kSchedule, {4});
  EXPECT_THAT(b.Await(kA, Channel::kSchedule, 1), ElementsAre(Bytes{4}));
}

TEST(TlsTransport, DropsWhatOverflowsItsQueueAndSaysSo) {
  const TestNodes nodes(2);
  Peer a(nodes, kA, {.max_queued_bytes_per_connection = 1 << 20, .silent_beats = 1000}), b(nodes, kB);
  std::unique_lock stuck(b.gate);
  for (int i = 0; i < 100; ++i) a.transport->Send(kB, Channel::kBlobs, Bytes(1 << 20));
  stuck.unlock();
  EXPECT_TRUE(Eventually([&] { return b.Count(kA, Channel::kBlobs) + a.Losses(kB) == 100; }));
  EXPECT_GT(a.Losses(kB), 50);
}

TEST(TlsTransport, ClosesIdleConnectionsWithoutLosingAnything) {
  const TestNodes nodes(2);
  Peer a(nodes, kA, kRestless), b(nodes, kB, kRestless);
  const int unconnected = OpenSockets();
  constexpr int kMessages = 300;
  const auto chatter = [&](Peer& from, NodeId to, int period) {
    for (int i = 0; i < kMessages; ++i) {
      from.transport->Send(to, Channel::kSchedule, Pattern(i % 10 == 0 ? 1 << 20 : 10));
      std::this_thread::sleep_for(milliseconds(i % period));  // So that messages cross goodbyes.
    }
  };
  auto other_way = std::async(std::launch::async, [&] { chatter(b, kA, 11); });
  chatter(a, kB, 13);
  other_way.get();
  EXPECT_EQ(b.Await(kA, Channel::kSchedule, kMessages).size(), kMessages);
  EXPECT_EQ(a.Await(kB, Channel::kSchedule, kMessages).size(), kMessages);
  EXPECT_TRUE(Eventually([&] { return OpenSockets() == unconnected; }));
  EXPECT_EQ(a.Losses(kB) + b.Losses(kA), 0);
}

TEST(TlsTransport, KeepsFewConnectionsHoweverManyPeersItTalksTo) {
  constexpr std::uint32_t kNodes = 8;
  const TestNodes nodes(kNodes);
  Peer hub(nodes, kA, {.max_node_connections = 2, .idle_beats = 1000});
  std::map<NodeId, Peer> peers;
  for (std::uint32_t i = 1; i < kNodes; ++i) {
    peers.try_emplace(NodeId{i}, nodes, NodeId{i}, TransportOptions{.idle_beats = 1000});
  }
  const int unconnected = OpenSockets();
  for (int round = 0; round < 3; ++round) {
    for (auto& [id, peer] : peers) hub.transport->Send(id, Channel::kSchedule, Encode(round));
  }
  for (auto& [id, peer] : peers) EXPECT_EQ(peer.Await(kA, Channel::kSchedule, 3).size(), 3);
  EXPECT_TRUE(Eventually([&] { return OpenSockets() <= unconnected + 2 * 2; }));
  for (auto& [id, peer] : peers) EXPECT_EQ(hub.Losses(id) + peer.Losses(kA), 0);
}

TEST(TlsTransport, TalksOnlyToTheNodeThatItMeant) {
  const TestNodes nodes(3);
  Peer b(nodes, kB);
  const std::vector<HostPort> mistaken = {nodes.address(kA), nodes.address(NodeId{2}), nodes.address(kB)};
  std::atomic<bool> lost = false;
  const auto a = Must(TlsTransport::Open({nodes.address(kA), mistaken}, nodes.Node(kA)));
  a->OnLoss([&](NodeId) { lost = true; });
  a->Start();
  a->Send(NodeId{2}, Channel::kSchedule, {1});
  ASSERT_TRUE(Eventually([&] { return lost.load(); }));
  EXPECT_EQ(b.Count(kA, Channel::kSchedule), 0);
}

TEST(TlsTransport, ANameThatCannotBeLookedUpHoldsUpNoOtherConnection) {
  const TestNodes nodes(3);
  Peer a(nodes, kA), b(nodes, kB);
  a.transport->SetNodes({nodes.address(kA), nodes.address(kB), {std::string(kUnansweredName), 1}}, {});
  a.transport->Send(NodeId{2}, Channel::kSchedule, {1});
  EXPECT_TRUE(Eventually([] { return name_server_is_asked.load(); }));
  b.transport->Send(kA, Channel::kSchedule, {2});
  a.transport->Send(kB, Channel::kBlobs, {3});
  EXPECT_TRUE(Eventually([&] { return a.Count(kB, Channel::kSchedule) + b.Count(kA, Channel::kBlobs) == 2; }));
  name_server_hangs = false;
  name_server_hangs.notify_all();
  EXPECT_TRUE(Eventually([&] { return a.Losses(NodeId{2}) > 0; }));
}

TEST(TlsTransport, SaysWhenItsPortIsInUse) {
  const TestNodes nodes(1);
  const auto first = nodes.Open(kA);
  const auto second = TlsTransport::Open({nodes.address(kA)}, nodes.Node(kA));
  ASSERT_FALSE(second);
  EXPECT_THAT(second.error().message, HasSubstr(nodes.address(kA).ToString() + ": the port is in use"));
}

}  // namespace
}  // namespace tine
