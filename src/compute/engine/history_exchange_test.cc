#include "compute/engine/history_exchange.h"

#include <gtest/gtest.h>

#include <deque>
#include <random>

#include "base/scratch_folder.h"

namespace tine::engine {
namespace {

using namespace std::chrono_literals;

struct Host : Transport {
  Host(std::deque<Host>& all, const std::filesystem::path& parent)
      : hosts(all), id(NodeId(all.size())), folder(parent / ToString(id)) {}

  NodeId self() const override { return id; }
  void Listen(Channel /*channel*/, Handler /*handler*/) override {}
  void OnLoss(LossHandler /*handler*/) override {}
  void TestDial(NodeId /*node*/, Deadline /*deadline*/, std::function<void(Result<>)> /*done*/) override {}
  // A history is on the other's disk when this returns, dated by the night.
  void Send(NodeId to, Channel /*channel*/, Bytes message) override {
    ++sent;
    Host& other = hosts[std::to_underlying(to)];
    const Mail mail = FromWire<Mail>(message).value();
    mail.history ? other.Keep(*mail.history, night) : other.exchange.OnMail(id, mail);
  }
  void Keep(const HistoryFile& file, int of_night) {
    histories.Save(file);
    std::filesystem::last_write_time(folder / file.job.Hex(),
                                     std::filesystem::file_time_type::clock::now() - ((100 - of_night) * 24h));
  }

  std::deque<Host>& hosts;
  NodeId id;
  std::filesystem::path folder;
  int night = 0;
  std::atomic<int> sent = 0;
  Histories histories{folder};
  Histories none{{}};
  HistoryExchange exchange{histories, this};
  HistoryExchange as_lead{none, this};  // So that no lead has a copy of its own.
};

// NSH1. The oracle is the last night's history.
TEST(HistoryExchange, AnyLeadFindsTheLastHistoryWhicheverTwoNodesAreDownEachNight) {
  for (std::uint64_t seed = 0; seed < 10; ++seed) {
    std::mt19937_64 random(seed);
    const ScratchFolder folder = ScratchFolder::In(::testing::TempDir()).value();
    std::deque<Host> hosts;
    while (hosts.size() < 6 + (4 * seed)) hosts.emplace_back(hosts, folder.path());
    RunTicket ticket{.user = "ann", .level = kLevelOfCommands, .name = std::to_string(seed)};
    ticket.job.tests.emplace();
    for (int night = 0; night < 20; ++night) {
      std::vector<NodeId> up;
      for (const Host& host : hosts) up.push_back(host.id);
      std::ranges::shuffle(up, random);
      up.resize(up.size() - 2);
      Host& lead = hosts[std::to_underlying(up.back())];
      up.pop_back();
      ticket.run = RunId(night);
      lead.night = night;
      lead.sent = 0;
      lead.exchange.BeginSearch(ticket, up);
      EXPECT_EQ(lead.exchange.Load(ticket).usual.time, night * 1s) << "seed " << seed;
      lead.as_lead.Save(ticket, Histories::FileOf(ticket, {.usual = {.time = (night + 1) * 1s}}), up);
      EXPECT_LE(lead.sent, 9);
    }
  }
}

}  // namespace
}  // namespace tine::engine
