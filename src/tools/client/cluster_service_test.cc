#include "tools/client/cluster_service.h"

#include <gtest/gtest.h>

#include <fstream>
#include <future>

#include "cluster/catalog/courier.h"
#include "cluster/catalog/example_cluster.h"
#include "cluster/config/config.h"
#include "data/store/memory_blobs.h"
#include "net/testing/test_nodes.h"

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

TEST(Describe, SaysWhyIfARunningRunsLeadDoesNotAnswer) {
  RunEntry entry = AnsweredRun(RunStage::kOpen);
  entry.status = RunStatus::kRunning;
  entry.parts.clear();
  const auto door = [&](ByteView bytes) {
    if (!std::holds_alternative<Relay>(*DecodeRequest<UserRequest>(bytes))) return EncodeReply(Result<RunEntry>(entry));
    return EncodeReply(Result<Relay::Reply>({EncodeError({ErrorKind::kUnavailable, "n1 does not answer"})}));
  };
  const RunRecord record = Must(ClusterFromInside(NodeId{0}, door)->Describe(entry.id)).record;
  EXPECT_EQ(record.status, RunStatus::kRunning);
  EXPECT_TRUE(record.reason.contains("n1 does not answer"));
}

TEST(Describe, AsksALeadAgainThatHasNotAnswered) {
  RunEntry entry = AnsweredRun(RunStage::kOpen);
  entry.status = RunStatus::kRunning;
  entry.parts.clear();
  const auto door = [&, asked = 0](ByteView bytes) mutable {
    if (!std::holds_alternative<Relay>(*DecodeRequest<UserRequest>(bytes))) return EncodeReply(Result<RunEntry>(entry));
    const Result<RunRecord> shown = RunRecord{.status = RunStatus::kRunning, .step_count = 7};
    const Bytes reply = ++asked > 1 ? EncodeReply(shown) : EncodeError({ErrorKind::kUnavailable, "no answer"});
    return EncodeReply(Result<Relay::Reply>(Relay::Reply{reply}));
  };
  EXPECT_EQ(Must(ClusterFromInside(NodeId{0}, door)->Describe(entry.id)).record.step_count, 7);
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

TEST_F(RecordedRunTest, IsNotAskedOfASilentHolderAgainForEachBlob) {
  entry_.stage = RunStage::kSettled;
  std::ranges::sort(entry_.parts[0].holders, {}, &Member::node);
  std::uint64_t number = 0;
  unsigned silences = 0;
  // n1 is silent, and the others have every second blob.
  const auto door = [&](ByteView bytes) {
    const UserRequest request = *DecodeRequest<UserRequest>(bytes);
    const auto* relay = std::get_if<Relay>(&request);
    if (relay == nullptr) return EncodeReply(Result<RunEntry>(entry_));
    Relay::Reply reply = {EncodeReply(Result<GetBlobs::Reply>())};
    if (relay->nodes[0] == NodeId(number % 2 * 2)) reply = Answer(*relay);
    if (relay->nodes[0] == NodeId{1}) ++silences, reply = {EncodeError({ErrorKind::kUnavailable, "no answer"})};
    return EncodeReply(Result<Relay::Reply>(reply));
  };
  const std::unique_ptr<RunService> service = ClusterFromInside(NodeId{0}, door);
  const std::shared_ptr<BlobSource> source = Must(service->OpenBlobs({.id = entry_.id}));
  for (; number < 20; ++number) EXPECT_TRUE(source->Get({Must(blobs_.Put(Encode(number)))}));
  EXPECT_EQ(silences, 1);
}

// One node, whose reply to each request is `answer`'s.
class OneNode {
 public:
  explicit OneNode(std::function<Bytes(const UserRequest&)> answer) {
    node_->ServeProbes([] { return NodeStatus{.ready = true}; });
    node_->ServeClients(
        [answer](const ClientRequest& client) { client.reply(answer(*DecodeRequest<UserRequest>(client.bytes))); });
    node_->Start();
    nodes_.User("ann");
    std::filesystem::rename(nodes_.folder() / "users/ann", nodes_.folder() / kCredentialsFolder);
    const ClusterConfig config{.nodes = {nodes_.Port(0)}, .etcd = {{NodeId{0}, nodes_.Port(1), nodes_.Port(2)}}};
    std::ofstream(nodes_.folder() / kClusterFile) << config.ToToml();
  }
  ~OneNode() { node_->Stop(); }

  std::unique_ptr<RunService> Connect() const { return Must(ConnectToCluster(nodes_.folder())); }

 private:
  const TestNodes nodes_{1};
  const std::unique_ptr<TlsTransport> node_ = nodes_.Open(NodeId{0});
};

TEST_F(RecordedRunTest, IsSearchedForOnceBeforeTheClientGivesUp) {
  entry_.stage = RunStage::kSettled;
  std::atomic<unsigned> searches = 0;
  const OneNode node([&](const UserRequest& request) {
    if (const auto* relay = std::get_if<Relay>(&request)) return EncodeReply(Result<Relay::Reply>(Answer(*relay)));
    const auto* search = std::get_if<SearchForRun>(&request);
    searches += search != nullptr;
    if (search != nullptr && search->find.run == entry_.id) return EncodeReply(Result<RunEntry>(entry_));
    return EncodeError({ErrorKind::kUnavailable, "etcd is away"});
  });
  const std::unique_ptr<RunService> service = node.Connect();
  EXPECT_EQ(Must(service->Describe(entry_.id)).record.step_count, 7);
  for (int tries = 0; tries < 2; ++tries) EXPECT_FALSE(service->Describe(RunId{}));
  EXPECT_EQ(searches, 2);
}

TEST_F(RecordedRunTest, IsNotReadForEverIfEachBlobTakesASecondTry) {
  entry_.stage = RunStage::kSettled;
  std::vector<Ref> refs;
  for (std::uint64_t number = 0; number < 60; ++number) refs.push_back({Must(blobs_.Put(Encode(number)))});
  std::set<Hash> tried;
  const OneNode node([&](const UserRequest& request) {
    const auto* relay = std::get_if<Relay>(&request);
    if (relay == nullptr) return EncodeReply(Result<RunEntry>(entry_));
    const Hash hash = std::get<GetBlobs>(relay->request).hashes[0];
    if (tried.contains(hash)) return EncodeReply(Result<Relay::Reply>(Answer(*relay)));
    if (relay->nodes[0] == entry_.Holders().back()) tried.insert(hash);
    std::this_thread::sleep_for(std::chrono::milliseconds(300));
    return EncodeReply(Result<Relay::Reply>(Relay::Reply{EncodeError({ErrorKind::kUnavailable, "no answer"})}));
  });
  std::ranges::sort(entry_.parts[0].holders, {}, &Member::node);
  const std::unique_ptr<RunService> service = node.Connect();
  const std::shared_ptr<BlobSource> source = Must(service->OpenBlobs({.id = entry_.id}));
  EXPECT_FALSE(std::ranges::all_of(refs, [&](const Ref& ref) { return source->Get(ref).has_value(); }));
}

}  // namespace
}  // namespace tine
