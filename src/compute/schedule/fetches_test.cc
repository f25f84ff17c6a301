#include "compute/schedule/fetches.h"

#include <gtest/gtest.h>

#include "base/codec.h"

namespace tine::schedule {
namespace {

constexpr NodeId kLead{1};
constexpr std::uint32_t kHolders = 3;

// Child k of the root has run on node 2 + k.
class FetchesTest : public ::testing::Test {
 protected:
  static NodeId HolderOf(std::uint32_t child) { return NodeId{2 + child}; }
  static Ref RefOf(std::uint32_t child, std::uint32_t blob) {
    return {HashBytes(Encode(child, blob)), TaskId::Root().Child(child)};
  }

  void GuessAll(std::uint32_t blobs_each) {
    std::vector<Ref> refs;
    for (std::uint32_t child = 0; child < kHolders; ++child) {
      for (std::uint32_t blob = 0; blob < blobs_each; ++blob) refs.push_back(RefOf(child, blob));
    }
    fetches_.Guess(refs);
  }

  // The lead answers at once. What the holders are asked for is added to `asked_`.
  void Deliver() {
    while (!node_.effects.empty()) {
      for (const Effect& effect : std::exchange(node_.effects, {})) {
        const Send* send = std::get_if<Send>(&effect);
        if (send == nullptr) continue;
        const Want& want = std::get<Want>(send->message.body);
        const Location location = moved_.value_or(Location{want.ref.origin, HolderOf(want.ref.origin.number()), 1});
        asked_of_lead_ += send->to == kLead ? 1 : 0;
        serials_[want.ref.hash] = want.serial;
        send->to == kLead ? fetches_.OnHint({want.ref.hash, want.serial, Hint::Kind::kLocated, location})
                          : asked_[send->to].push_back(want.ref.hash);
      }
    }
  }

  // Returns how many it was asked for.
  std::size_t Answer(NodeId holder) {
    const std::vector<Hash> hashes = std::exchange(asked_[holder], {});
    for (const Hash& hash : hashes) {
      EXPECT_TRUE(stored_.insert(hash).second);
      fetches_.OnStored(hash);
    }
    Deliver();
    return hashes.size();
  }

  std::set<Hash> stored_;
  Node node_{{.self = NodeId{0}, .has_blob = [this](RunId, const Hash& hash) { return stored_.contains(hash); }}};
  Link link_{node_, {.lead = kLead}};
  Fetches fetches_{link_};
  std::map<NodeId, std::vector<Hash>> asked_;
  std::size_t asked_of_lead_ = 0;
  std::map<Hash, std::uint64_t> serials_;
  std::optional<Location> moved_;  // What the lead says, in place of HolderOf.
};

TEST_F(FetchesTest, EveryGuessIsAskedForOnceAndNoHolderForManyAtATime) {
  constexpr std::uint32_t kEach = 2000;
  GuessAll(kEach);
  GuessAll(kEach);
  Deliver();
  for (std::size_t answered = 1; answered > 0;) {
    answered = 0;
    for (std::uint32_t child = 0; child < kHolders; ++child) {
      ASSERT_LE(asked_[HolderOf(child)].size(), 64);
      answered += Answer(HolderOf(child));
    }
  }
  EXPECT_EQ(stored_.size(), kHolders * kEach);
  EXPECT_TRUE(fetches_.empty());
}

TEST_F(FetchesTest, LaterGuessesDoNotWaitForTheHolderOfEarlierOnes) {
  GuessAll(2000);
  Deliver();
  for (int turn = 0; turn < 5; ++turn) Answer(HolderOf(0));
  EXPECT_FALSE(asked_[HolderOf(1)].empty());
  EXPECT_FALSE(asked_[HolderOf(2)].empty());
}

TEST_F(FetchesTest, TheLeadIsAskedOnceForEachOrigin) {
  GuessAll(40);
  Deliver();
  EXPECT_EQ(asked_of_lead_, kHolders);
  for (std::uint32_t child = 0; child < kHolders; ++child) EXPECT_EQ(Answer(HolderOf(child)), 40);
}

TEST_F(FetchesTest, AHolderThatIsSilentOrLateLeavesTheOthersTheirWindows) {
  GuessAll(2000);
  Deliver();
  for (int turn = 0; turn < 10; ++turn) {
    EXPECT_EQ(Answer(HolderOf(2)), 64);
    node_.now += std::chrono::milliseconds(300);
    if (turn % 2 == 1) Answer(HolderOf(1));
  }
  EXPECT_LT(asked_[HolderOf(1)].size(), 32);
}

TEST_F(FetchesTest, GuessesThatARestartedHolderDeniesFollowADemandToTheNextHolder) {
  GuessAll(30);
  Deliver();
  const auto deny_all = [&] {
    for (const Hash& hash : std::exchange(asked_[HolderOf(0)], {})) {
      fetches_.OnHint({hash, serials_.at(hash), Hint::Kind::kDenied});
    }
    Deliver();
  };
  deny_all();
  EXPECT_EQ(asked_of_lead_, kHolders);
  moved_ = {TaskId::Root().Child(0), NodeId{9}, 2};
  fetches_.Demand(RefOf(0, 0));
  Deliver();
  deny_all();
  EXPECT_EQ(Answer(NodeId{9}), 30);
}

TEST_F(FetchesTest, ADemandDoesNotWaitBehindGuesses) {
  GuessAll(2000);
  Deliver();
  fetches_.Demand(RefOf(0, 1999));
  Deliver();
  EXPECT_EQ(asked_[HolderOf(0)].back(), RefOf(0, 1999).hash);
}

TEST_F(FetchesTest, ABlobThatItsHolderFindsDamagedIsAskedForAgainAtOnce) {
  fetches_.Demand(RefOf(0, 0));
  Deliver();
  fetches_.OnLacking(HolderOf(0), RefOf(0, 0).hash);
  Deliver();
  EXPECT_EQ(asked_[HolderOf(0)].size(), 2);
}

}  // namespace
}  // namespace tine::schedule
