#include "client/cluster_service.h"

#include <gtest/gtest.h>

#include "catalog/courier.h"
#include "catalog/example_cluster.h"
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

 private:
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

}  // namespace
}  // namespace tine
