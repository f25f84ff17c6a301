#include "net/rpc.h"

#include <future>

#include "net/testing/memory_network.h"
#include "net/testing/test_nodes.h"

namespace tine {
namespace {

using State = MemoryNetwork::State;

constexpr NodeId kCaller{0}, kServer{1};

void Echo(NodeId /*from*/, Bytes request, const Rpc::Reply& reply) { reply(std::move(request)); }

class RpcTest : public testing::Test {
 protected:
  RpcTest() { network_.Set(kCaller, State::kUp); }
  ~RpcTest() override {
    for (const NodeId node : {kCaller, kServer}) network_.Set(node, State::kDead);
  }

  std::future<Result<Bytes>> Begin(Bytes request) {
    const auto reply = std::make_shared<std::promise<Result<Bytes>>>();
    auto future = reply->get_future();
    caller_.Call(kServer, std::move(request), After(kTestPatience),
                 [reply](Result<Bytes> got) { reply->set_value(got); });
    return future;
  }

  MemoryNetwork network_{2};
  Rpc caller_{network_.transport(kCaller), Channel::kCatalog, Echo};
  Rpc server_{network_.transport(kServer), Channel::kCatalog, Echo};
};

TEST_F(RpcTest, EachCallGetsItsOwnReply) {
  auto first = Begin({1}), second = Begin({});
  network_.Set(kServer, State::kUp);
  EXPECT_EQ(Must(second.get()), Bytes{});
  EXPECT_EQ(Must(first.get()), Bytes{1});
}

TEST_F(RpcTest, ACallEndsAtItsOwnDeadlineAndItsLateReplyIsIgnored) {
  auto patient = Begin({1});
  EXPECT_EQ(caller_.Call(kServer, {2}, After(std::chrono::milliseconds(10))).error().kind, ErrorKind::kUnavailable);
  network_.Set(kServer, State::kUp);
  EXPECT_EQ(Must(caller_.Call(kServer, {3}, After(kTestPatience))), Bytes{3});
  EXPECT_EQ(Must(patient.get()), Bytes{1});
}

TEST_F(RpcTest, ACallFailsAsSoonAsItsPeerIsLost) {
  auto reply = Begin({1});
  network_.Set(kServer, State::kDead);
  EXPECT_EQ(reply.get().error().message, "lost the connection to n1");
}

TEST_F(RpcTest, CancellingFailsCallsNowAndLater) {
  auto before = Begin({1});
  caller_.Cancel();
  EXPECT_EQ(before.get().error().kind, ErrorKind::kCancelled);
  EXPECT_EQ(Begin({2}).get().error().kind, ErrorKind::kCancelled);
}

TEST(Rpc, ACallOutlastsInquiriesOnlyWhileItsPeerIsServingIt) {
  MemoryNetwork network(2);
  std::promise<Rpc::Reply> slow;
  Rpc caller(network.transport(kCaller), Channel::kCatalog, Echo, std::chrono::milliseconds(5));
  Rpc server(network.transport(kServer), Channel::kCatalog, [&](NodeId, const Bytes& request, Rpc::Reply reply) {
    if (request.empty()) slow.set_value(std::move(reply));
  });
  for (const NodeId node : {kCaller, kServer}) network.Set(node, State::kUp);
  std::promise<Result<Bytes>> served;
  caller.Call(kServer, {}, After(kTestPatience), [&](Result<Bytes> reply) { served.set_value(std::move(reply)); });
  EXPECT_EQ(caller.Call(kServer, {1}, After(kTestPatience)).error().message, "a message to or from n1 was lost");
  slow.get_future().get()({7});
  EXPECT_EQ(Must(served.get_future().get()), Bytes{7});
  for (const NodeId node : {kCaller, kServer}) network.Set(node, State::kDead);
}

}  // namespace
}  // namespace tine
