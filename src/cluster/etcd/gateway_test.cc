#include "cluster/etcd/gateway.h"

#include <sys/socket.h>

#include <list>

#include "net/socket.h"
#include "net/testing/test_nodes.h"

namespace tine::etcd {
namespace {

using namespace std::chrono_literals;

// Stands for a member in the clear. It gives every request the same answer, once it has been let.
class ScriptedMember {
 public:
  ScriptedMember(const std::string& status, const std::string& body)
      : answer_(fmt::format("HTTP/1.1 {}\r\nContent-Length: {}\r\n\r\n{}", status, body.size(), body)),
        thread_([this](const std::stop_token& stop) { Serve(stop); }) {}

  [[nodiscard]] Gateway NewGateway() const { return {site_.Members(), 0, site_}; }

  std::atomic<bool> is_paused = false;
  std::atomic<int> connections = 0;
  std::atomic<int> answers = 0;

 private:
  void Serve(const std::stop_token& stop) {
    for (std::vector<Fd> sockets; !stop.stop_requested(); std::this_thread::sleep_for(1ms)) {
      if (Fd socket = Must(Accept(listener_))) sockets.push_back(std::move(socket)), ++connections;
      for (const Fd& socket : sockets) {
        // A request ends with its body, which is an empty object.
        for (char byte = 0; !is_paused && recv(socket.get(), &byte, 1, 0) == 1;) {
          if (byte != '}') continue;
          ++answers;
          send(socket.get(), answer_.data(), answer_.size(), MSG_NOSIGNAL);
        }
      }
    }
  }

  const SiteEtcd site_{.endpoints = {{RandomLoopbackHost(), 17'000}}};
  const Fd listener_ = Must(ListenOn(site_.endpoints[0]));
  const std::string answer_;
  std::jthread thread_;
};

Result<nlohmann::json> CallOnce(Gateway& gateway, std::chrono::milliseconds patience) {
  return gateway.Call("kv/txn", nlohmann::json::object(), Gateway::Repeat::kNever, {}, patience);
}

TEST(Gateway, ATimeoutEndsTheRequestAndNotItsConnection) {
  ScriptedMember member("200 OK", R"({"header": {}})");
  Gateway gateway = member.NewGateway();
  Must(CallOnce(gateway, kTestPatience));
  member.is_paused = true;
  EXPECT_FALSE(CallOnce(gateway, 1ms));
  member.is_paused = false;
  ASSERT_TRUE(Eventually([&] { return member.answers == 2; }));
  Must(CallOnce(gateway, kTestPatience));
  EXPECT_EQ(member.answers, 3);
  EXPECT_EQ(member.connections, 1);
}

TEST(Gateway, NoOtherHandshakeIsBegunWhileOneIsLate) {
  const TestNodes nodes(1);
  const Fd listener = Must(ListenOn(nodes.Port(1)));
  Gateway gateway({{NodeId{0}, nodes.Port(1), nodes.Port(2)}}, 0, nodes.Node(NodeId{0}));
  for (int calls = 0; calls < 10; ++calls) EXPECT_FALSE(CallOnce(gateway, 100ms));
  EXPECT_TRUE(Must(Accept(listener)));
  EXPECT_FALSE(Must(Accept(listener)));
}

TEST(Gateway, AMemberWithNoLeaderIsAskedAgainOverTheSameConnection) {
  ScriptedMember member("503 Service Unavailable", R"({"message": "etcdserver: no leader", "code": 14})");
  Gateway gateway = member.NewGateway();
  for (int calls = 0; calls < 5; ++calls) EXPECT_FALSE(CallOnce(gateway, kTestPatience));
  EXPECT_EQ(member.answers, 5);
  EXPECT_EQ(member.connections, 1);
}

TEST(Turnstile, LetsAllInUntilEtcdIsSlowAndThenOnlyTwo) {
  Turnstile turnstile;
  std::list<Turnstile::Turn> turns;
  for (int turn = 0; turn < 4; ++turn) turns.emplace_back(turnstile);
  turnstile.NoteAnswer(1s);
  std::atomic<std::size_t> inside = turns.size();
  const std::jthread next([&] {
    const Turnstile::Turn turn(turnstile);
    EXPECT_LT(inside, Turnstile::kMostWhileSlow);
  });
  for (; !turns.empty(); turns.pop_front()) --inside;
}

}  // namespace
}  // namespace tine::etcd
