#include "net/client_connection.h"

#include <gmock/gmock.h>

#include <future>

#include "net/blocking_stream.h"
#include "net/frame.h"
#include "net/socket.h"
#include "net/testing/test_nodes.h"

namespace tine {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;

constexpr NodeId kNode{0};

// A node that answers with the user's name and the request; except to "hold", which it leaves to the test.
class ClientConnectionTest : public testing::Test {
 protected:
  ClientConnectionTest() {
    node_->Listen(Channel::kSchedule, [](NodeId, const Bytes&) { ADD_FAILURE() << "a user was taken for a node"; });
    node_->ServeProbes([] { return NodeStatus{.ready = true}; });
    node_->ServeClients([this](ClientRequest request) {
      if (AsText(request.bytes) == "hold") return held_.set_value(std::move(request));
      Bytes reply = ToBytes(AsBytes(request.user.name));
      Append(reply, request.bytes);
      request.reply(std::move(reply));
    });
    node_->Start();
  }

  Result<ClientConnection> Connect(const Credentials& credentials) const {
    return ClientConnection::Open(kNode, nodes_.address(kNode), credentials, After(kTestPatience));
  }
  std::future<Result<Bytes>> Hold(ClientConnection& connection) {
    return std::async(std::launch::async, [&] { return connection.Call(AsBytes("hold"), After(kTestPatience)); });
  }

  const TestNodes nodes_{1};
  const Credentials alice_ = nodes_.User("alice");
  std::promise<ClientRequest> held_;
  const std::unique_ptr<TlsTransport> node_ = nodes_.Open(kNode, {.max_request_bytes = kMaxMessageBytes});
};

TEST_F(ClientConnectionTest, TheNodeLearnsTheUserFromTheCertificateAndCountsTheBytes) {
  ClientConnection connection = Must(Connect(alice_));
  EXPECT_EQ(AsText(Must(connection.Call(AsBytes("?"), After(kTestPatience)))), "alice?");
  EXPECT_EQ(Must(connection.Call(Bytes(20'000'000), After(kTestPatience))).size(), 20'000'005);
  const NodeStatus status = Must(connection.Probe(After(kTestPatience)));
  EXPECT_TRUE(status.ready);
  EXPECT_NEAR(status.bytes_sent, 20'100'000, 100'000);
  EXPECT_NEAR(status.bytes_received, 20'100'000, 100'000);
}

TEST_F(ClientConnectionTest, AReplyMayComeLaterFromAnotherThread) {
  ClientConnection connection = Must(Connect(alice_));
  auto reply = Hold(connection);
  held_.get_future().get().reply({42});
  EXPECT_EQ(Must(reply.get()), Bytes{42});
}

TEST_F(ClientConnectionTest, AnInterruptedCallFailsAndTheNodeSeesThatNobodyWaits) {
  ClientConnection connection = Must(Connect(alice_));
  auto reply = Hold(connection);
  const ClientRequest request = held_.get_future().get();
  EXPECT_TRUE(request.connected());
  connection.Interrupt();
  EXPECT_FALSE(reply.get());
  EXPECT_TRUE(Eventually([&] { return !request.connected(); }));
  request.reply({});
}

TEST(ClientConnection, ARequestThatWaitsForRoomIsForgottenWhenItsClientGoes) {
  const TestNodes nodes(1);
  // So that a reply that stands still keeps its room.
  const std::unique_ptr<TlsTransport> node = nodes.Open(kNode, {.beat = std::chrono::hours(1)});
  const auto held = std::make_shared<int>();
  std::atomic<int> requests = 0;
  node->ServeClients([&](ClientRequest request) {
    request.await_room(/*reply_bytes=*/1 << 30, [held = requests == 0 ? nullptr : held] {});
    ++requests;
  });
  node->Start();
  const auto connect = [&] {
    return Must(ClientConnection::Open(kNode, nodes.address(kNode), nodes.User("alice"), After(kTestPatience)));
  };
  const auto ask = [](ClientConnection& connection) {
    return std::async(std::launch::async, [&] { return connection.Call(AsBytes("?"), After(kTestPatience)); });
  };
  ClientConnection first = connect(), second = connect();
  const auto first_reply = ask(first);
  ASSERT_TRUE(Eventually([&] { return requests == 1; }));
  const auto second_reply = ask(second);
  ASSERT_TRUE(Eventually([&] { return requests == 2; }));
  second.Interrupt();
  EXPECT_TRUE(Eventually([&] { return held.use_count() == 1; }));
  EXPECT_EQ(first_reply.wait_for(std::chrono::seconds(0)), std::future_status::timeout) << "it went only in its turn";
  first.Interrupt();
  node->Stop();
}

TEST_F(ClientConnectionTest, ALateReplyIsNeverTakenForTheNextOne) {
  ClientConnection connection = Must(Connect(alice_));
  EXPECT_EQ(connection.Call(AsBytes("hold"), After({})).error().kind, ErrorKind::kUnavailable);
  held_.get_future().get().reply({42});
  EXPECT_FALSE(connection.Call(AsBytes("?"), After(kTestPatience)));
}

TEST(ClientConnection, AHandshakeThatRanOutOfTimeGoesOn) {
  const TestNodes nodes(1);
  const std::unique_ptr<TlsTransport> node = nodes.Open(kNode);
  node->ServeProbes([] { return NodeStatus{.ready = true}; });
  const HostPort& address = nodes.address(kNode);
  ClientConnection connection = Must(ClientConnection::Begin(kNode, address, BeginConnect(address), nodes.User("bo")));
  EXPECT_FALSE(connection.Greet(After(std::chrono::milliseconds(50))));
  EXPECT_FALSE(connection.HasNews());
  node->Start();
  ASSERT_TRUE(Eventually([&] { return connection.HasNews(); }));
  Must(connection.Greet(After(kTestPatience)));
  EXPECT_TRUE(Must(connection.Probe(After(kTestPatience))).ready);
}

TEST_F(ClientConnectionTest, SaysWhichNodeCannotBeReached) {
  node_->Stop();
  const Error error = Connect(alice_).error();
  EXPECT_EQ(error.kind, ErrorKind::kUnavailable);
  EXPECT_THAT(error.message, HasSubstr("n0 at " + nodes_.address(kNode).ToString() + ": Connection refused"));
}

TEST_F(ClientConnectionTest, AnotherClustersCredentialIsBadInput) {
  const TestNodes others(0);
  const Credentials stranger = others.User("alice");
  const Error distrusted = Connect(stranger).error();
  EXPECT_EQ(distrusted.kind, ErrorKind::kBadInput);
  EXPECT_THAT(distrusted.message, HasSubstr("different clusters"));

  // Now the stranger trusts the node, and only the node can object.
  fs::copy(alice_.folder() / Credentials::kNodeAuthorityFile, stranger.folder(), fs::copy_options::overwrite_existing);
  for (int attempt = 0; attempt < 20; ++attempt) {
    const Error rejected = Connect(Must(Credentials::Load(stranger.folder()))).error();
    EXPECT_EQ(rejected.kind, ErrorKind::kBadInput);
    EXPECT_THAT(rejected.message, HasSubstr("rejected our credential"));
  }
}

TEST_F(ClientConnectionTest, AUserCannotSpeakAsANode) {
  const auto stream = Must(BlockingStream::Dial(kNode, nodes_.address(kNode), nodes_.User("n0")));
  stream->Limit(After(kTestPatience), kTestPatience);
  Must(stream->Handshake());
  for (const WireFrame& frame : {Hello(Channel::kSchedule), WireFrame{FrameKind::kMessage, Channel::kSchedule, {1}}}) {
    Must(stream->Write(frame.header()));
    Must(stream->Write(frame.body));
  }
  Bytes ignored(100);
  Result<std::size_t> read;
  while (read) read = stream->Read(ignored);
  EXPECT_THAT(read.error().message, testing::Not(HasSubstr("in time")));
}

TEST_F(ClientConnectionTest, PrivateKeysAreForTheirOwnerAlone) {
  for (const fs::path& file :
       {alice_.folder() / Credentials::kIdentityFile, nodes_.folder() / "authority/node-signer.pem"}) {
    EXPECT_EQ(fs::status(file).permissions(), fs::perms::owner_read | fs::perms::owner_write) << file;
  }
}

}  // namespace
}  // namespace tine
