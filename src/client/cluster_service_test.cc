#include "client/cluster_service.h"

#include <gtest/gtest.h>

#include <fstream>
#include <future>

#include "catalog/courier.h"
#include "catalog/example_cluster.h"
#include "cluster/config.h"
#include "net/testing/test_nodes.h"
#include "store/memory_blobs.h"

namespace tine {
namespace {

// A cluster in which a run of seven steps has been recorded, and its lead does not answer.
class RecordedRunTest : public testing::Test {
 protected:
  RecordedRunTest() {
    const FileRef results =
        *SavedResults{{.status = RunStatus::kOk, .step_count = 7, .output_hash = Hash()}}.Save(blobs_);
    entry_.parts = {{results, PartRole::kResults, Place(ViewOf(3), KeyOf(entry_.id))}};
  }

  // etcd has it as settled from that look on.
  RunRecord Describe(unsigned settled_at_look) {
    const auto door = [&, looks = 0U](ByteView bytes) mutable {
      const UserRequest request = *DecodeRequest<UserRequest>(bytes);
      if (const auto* relay = std::get_if<Relay>(&request)) return EncodeReply(Result<Relay::Reply>(Answer(*relay)));
      if (++looks == settled_at_look) entry_.stage = RunStage::kSettled;
      return EncodeReply(Result<RunEntry>(entry_));
    };
    return ClusterFromInside(NodeId{0}, door)->Describe(entry_.id).value().record;
  }

  Relay::Reply Answer(const Relay& relay) {
    const auto* get = std::get_if<GetBlobs>(&relay.request);
    if (get == nullptr) return {EncodeError({ErrorKind::kUnavailable, "no answer"})};
    return {EncodeReply(Result<GetBlobs::Reply>(std::vector<Bytes>{ToBytes(blobs_.Get({get->hashes[0]})->bytes())}))};
  }

  MemoryBlobs blobs_;
  RunEntry entry_ = AnsweredRun(RunStage::kRecorded);
};

TEST_F(RecordedRunTest, IsGivenAMomentToBeSettled) { EXPECT_EQ(Describe(2).status, RunStatus::kOk); }

TEST_F(RecordedRunTest, ShowsItsStepsMeanwhileButNoAnswer) {
  const RunRecord record = Describe(UINT_MAX);
  EXPECT_EQ(record.step_count, 7);
  EXPECT_EQ(record.status, RunStatus::kRunning);
  EXPECT_FALSE(record.output_hash);
}

TEST(Cancel, FailsIfTheRunHasNotStopped) {
  const auto door = [](ByteView bytes) {
    const UserRequest request = *DecodeRequest<UserRequest>(bytes);
    if (std::holds_alternative<StopRun>(request)) return EncodeReply(Result<Done>());
    if (std::holds_alternative<Relay>(request)) return EncodeError({ErrorKind::kUnavailable, "no answer"});
    return EncodeReply(Result<RunEntry>(AnsweredRun(RunStage::kOpen)));
  };
  const Result<> cancelled = ClusterFromInside(NodeId{0}, door)->Cancel(AnsweredRun(RunStage::kOpen).id);
  ASSERT_FALSE(cancelled);
  EXPECT_EQ(cancelled.error().kind, ErrorKind::kUnavailable);
  EXPECT_TRUE(cancelled.error().message.contains("has been told to stop")) << cancelled.error().message;
}

// As when one holder has just been cut off and another killed, and etcd is electing a leader.
TEST_F(RecordedRunTest, IsStillReadAfterALookupHasUsedUpTheClientsPatience) {
  using namespace std::chrono_literals;
  entry_.stage = RunStage::kSettled;
  const TestNodes nodes(1);
  const std::unique_ptr<TlsTransport> node = nodes.Open(NodeId{0});
  unsigned lookups = 0;
  std::future<void> slow_reply;
  node->ServeProbes([] { return NodeStatus{.ready = true}; });
  node->ServeClients([&](const ClientRequest& client) {
    const UserRequest request = *DecodeRequest<UserRequest>(client.bytes);
    if (const auto* relay = std::get_if<Relay>(&request)) {
      const Relay::Reply silence = {EncodeError({ErrorKind::kUnavailable, "n1 does not answer"})};
      return client.reply(EncodeReply(Result<Relay::Reply>(lookups < 3 ? silence : Answer(*relay))));
    }
    const auto reply = std::bind_front(client.reply, EncodeReply(Result<RunEntry>(entry_)));
    if (++lookups != 2) return reply();
    slow_reply = std::async(std::launch::async, [reply] { std::this_thread::sleep_for(7s), reply(); });
  });
  node->Start();

  nodes.User("ann");
  std::filesystem::rename(nodes.folder() / "users/ann", nodes.folder() / kCredentialsFolder);
  const ClusterConfig config{.nodes = {nodes.Port(0)}, .etcd = {{NodeId{0}, nodes.Port(1), nodes.Port(2)}}};
  std::ofstream(nodes.folder() / kClusterFile) << config.ToToml();
  const Result<Manifest> manifest = Must(ConnectToCluster(nodes.folder()))->Describe(entry_.id);
  node->Stop();
  ASSERT_TRUE(manifest) << manifest.error().message;
  EXPECT_EQ(manifest->record.step_count, 7);
}

}  // namespace
}  // namespace tine
