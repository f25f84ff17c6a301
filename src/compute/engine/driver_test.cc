// An engine that leads one run, of which no task is started.
#include "compute/engine/driver.h"

#include <gmock/gmock.h>
#include <spdlog/sinks/ringbuffer_sink.h>
#include <spdlog/spdlog.h>
#include <sys/syscall.h>

#include "base/testing/refused_calls.h"
#include "compute/engine/site_reader.h"
#include "compute/engine/wire.h"
#include "data/store/arena.h"

namespace tine::engine {
namespace {

using namespace std::chrono_literals;

constexpr RunId kRun{7};
constexpr NodeId kSelf{0};
constexpr NodeId kPeer{1};

class NoServices : public RunServices {
  static std::unexpected<Error> Nothing() { return Fail(ErrorKind::kNotFound, "nothing is saved"); }

  Result<Blob> FindSaved(const RunTicket& /*ticket*/, const Hash& /*hash*/) override { return Nothing(); }
  Result<Blob> FetchSaved(const RunTicket& /*ticket*/, const Hash& /*hash*/, const std::stop_token& /*stop*/) override {
    return Nothing();
  }
  Result<std::unique_ptr<TaskLog>> OpenLog(const RunTicket& /*ticket*/, const TaskId& /*task*/, FindLead /*find_lead*/,
                                           std::stop_token /*stop*/) override {
    return Nothing();
  }
  void DoubtLead(const RunTicket& /*ticket*/) override {}
};

// The test calls its handlers. Of what is sent, it keeps the hashes of the blobs.
struct HandFedTransport : Transport {
  NodeId self() const override { return kSelf; }
  void Send(NodeId /*to*/, Channel channel, Bytes message) override {
    if (channel != Channel::kBlobs) return;
    const Cargo cargo = FromWire<Cargo>(message).value();
    const std::lock_guard lock(mutex);
    if (const auto* lacking = std::get_if<Lacking>(&cargo.body)) {
      std::ranges::copy(lacking->hashes, std::back_inserter(lacked));
      return sent.notify_all();
    }
    std::ranges::transform(std::get<BlobCargo>(cargo.body).blobs, std::back_inserter(blobs), HashBytes);
    ++cargoes;
    sent.notify_all();
  }
  void Listen(Channel channel, Handler handler) override { handlers[channel] = std::move(handler); }
  void OnLoss(LossHandler /*handler*/) override {}

  std::vector<Hash> AwaitBlobs(std::size_t count) {
    std::unique_lock lock(mutex);
    sent.wait(lock, [&] { return blobs.size() >= count; });
    return blobs;
  }

  std::map<Channel, Handler> handlers;
  std::mutex mutex;
  std::condition_variable sent;
  std::vector<Hash> blobs;
  std::vector<Hash> lacked;
  int cargoes = 0;
};

class PatientReader : public SiteReader {
 public:
  using SiteReader::SiteReader;

 private:
  Result<> OnSlow(schedule::Duration /*waited*/) override { return {}; }
};

class DriverTest : public testing::Test {
 protected:
  static constexpr std::uint64_t kMemoryBytes = 32 << 20;

  DriverTest() { spdlog::default_logger()->sinks().push_back(log_); }
  ~DriverTest() override { spdlog::default_logger()->sinks().pop_back(); }

  std::size_t CountInLog(std::string_view text) const {
    return std::ranges::count_if(log_->last_formatted(), [&](const std::string& line) { return line.contains(text); });
  }

  const std::shared_ptr<spdlog::sinks::ringbuffer_sink_mt> log_ =
      std::make_shared<spdlog::sinks::ringbuffer_sink_mt>(100);
  NoServices services_;
  HandFedTransport transport_;
  Driver driver_{{kSelf, /*slots=*/1, kMemoryBytes, testing::TempDir()}, services_, &transport_};
  const std::unique_ptr<LedRun> run_ = driver_.Lead({.run = kRun, .epoch = Epoch{1}, .lead = kSelf}).value();
  const std::shared_ptr<Site> site_ = driver_.FindSite(kRun);
};

TEST_F(DriverTest, AReaderDoesNotSpinOnASpilledBlobThatThereIsNoMemoryToReadBack) {
  std::vector<Hash> hashes;
  for (std::uint64_t i = 0; i < 2 * kMemoryBytes / kFrameBytes; ++i) {
    Bytes bytes(kFrameBytes);
    std::ranges::copy(BytesOf(i), bytes.begin());
    hashes.push_back(site_->cache->Put(bytes).value());
  }
  ASSERT_FALSE(site_->cache->IsInMemory(hashes[0]));
  PatientReader reader(driver_, site_, {});
  WithCallsRefused({SYS_madvise}, ENOMEM, [&] {
    const Result<Blob> blob = reader.Get({hashes[0]});
    EXPECT_TRUE(!blob && blob.error().kind == ErrorKind::kUnavailable);
  }).join();
  EXPECT_TRUE(reader.Get({hashes[0]}));
}

TEST_F(DriverTest, AReplacedLeadCannotRetireItsSuccessorsBlobs) {
  std::vector<Ref> refs;
  for (std::uint64_t i = 0; i < 2 * kMemoryBytes / kFrameBytes; ++i) {
    Bytes bytes(kFrameBytes);
    std::ranges::copy(BytesOf(i), bytes.begin());
    refs.push_back({site_->cache->Put(bytes).value(), TaskId::Root()});
  }
  const auto successor = driver_.Lead({.run = kRun, .epoch = Epoch{2}, .lead = kSelf}).value();
  driver_.transfers().Retire(*site_, {.epoch = Epoch{1}, .refs = refs});
  EXPECT_TRUE(site_->cache->Contains(refs[0].hash));
  driver_.transfers().Retire(*site_, {.epoch = Epoch{2}, .refs = refs});
  EXPECT_FALSE(site_->cache->Contains(refs[0].hash));
}

TEST_F(DriverTest, WhoeverWasToBeSentABlobIsToldIfItHasGone) {
  const Hash gone = HashBytes(Bytes(100, 1));
  driver_.transfers().SendBlobs(site_, kPeer, {&gone, 1});
  std::unique_lock lock(transport_.mutex);
  transport_.sent.wait_for(lock, 30s, [&] { return !transport_.lacked.empty(); });
  EXPECT_THAT(transport_.lacked, testing::ElementsAre(gone));
}

TEST_F(DriverTest, BlobsThatAreAskedForTogetherTravelTogether) {
  Mail mail{kRun};
  std::vector<Hash> hashes;
  for (std::uint8_t i = 0; i < 100; ++i) {
    hashes.push_back(site_->cache->Put(Bytes(1000, i)).value());
    mail.messages.push_back({kRun, Epoch{1}, schedule::Want{.ref = {hashes.back()}, .as_peer = true}});
  }
  transport_.handlers.at(Channel::kSchedule)(kPeer, ToWire(mail));
  EXPECT_EQ(transport_.AwaitBlobs(hashes.size()), hashes);
  EXPECT_EQ(transport_.cargoes, 1);
}

TEST_F(DriverTest, AHeadIsPassedOnWithTheCompanionsThatCameWithIt) {
  const Bytes node(100, 1), recipe(100, 2), head(100, 3);
  const std::vector hashes = {HashBytes(node), HashBytes(recipe), HashBytes(head)};
  transport_.handlers.at(Channel::kBlobs)(kPeer, ToWire(Cargo{kRun, BlobCargo{{node, recipe, head}, hashes.back()}}));
  while (site_->companions.Of(hashes.back()).empty()) std::this_thread::sleep_for(1ms);
  driver_.transfers().SendBlobs(site_, kPeer, {&hashes.back(), 1});
  EXPECT_EQ(transport_.AwaitBlobs(hashes.size()), hashes);
}

TEST_F(DriverTest, AMessageThatCannotBeDecodedIsReportedAndTheNextIsServed) {
  const Bytes blob(100, 1);
  const Bytes cargo = ToWire(Cargo{kRun, BlobCargo{{blob}}});
  std::size_t sent = 0;
  for (const auto& [channel, sound] : {std::pair(Channel::kSchedule, ToWire(Mail{kRun})), {Channel::kBlobs, cargo}}) {
    Bytes of_another_version = sound;
    ++of_another_version[0];
    for (const Bytes& wrong : {Bytes(), Bytes(sound.begin(), sound.end() - 1), of_another_version}) {
      transport_.handlers.at(channel)(kPeer, wrong);
      ++sent;
    }
  }
  while (CountInLog("from n1") < sent) std::this_thread::sleep_for(1ms);
  EXPECT_FALSE(site_->cache->Contains(HashBytes(blob)));

  transport_.handlers.at(Channel::kBlobs)(kPeer, cargo);
  while (!site_->cache->Contains(HashBytes(blob))) std::this_thread::sleep_for(1ms);
  EXPECT_EQ(CountInLog("from n1"), sent);
}

}  // namespace
}  // namespace tine::engine
