// Scenarios on whole nodes: a night is listed from memory. See journal/listing-a-night.md.
#include "cluster/node/testing/scenario.h"

namespace tine::simulation {
namespace {

template <class Request>
Result<typename Request::Reply> Ask(SimulatedCluster& cluster, Request request, const std::string& user) {
  const Bytes bytes = EncodeRequest(UserRequest(request));
  for (int tries = 1;; ++tries, cluster.threads().Sleep(500ms)) {
    const Result<Bytes> encoded = cluster.Ask(cluster.AnyNode(), bytes, user);
    auto reply = encoded ? DecodeReply<typename Request::Reply>(*encoded) : std::unexpected(encoded.error());
    if (reply || tries == 40) return reply;
  }
}

// A run's digest is its status, as the client inside the node finds it.
void MakeDigestsEverywhere(SimulatedCluster& cluster) {
  const auto make = [](RunId run, const Digester::Door& door) -> Result<Bytes> {
    return Encode(run, TRY(DecodeReply<RunEntry>(door(EncodeRequest(UserRequest(FindRun{run}))))).status);
  };
  for (const NodeId node : cluster.config().AllNodes()) {
    if (Roles* roles = cluster.roles(node)) roles->MakeDigestsBy(make);
  }
}

std::map<RunId, Bytes> ById(const Result<ListRunsFrom::Reply>& listing) {
  std::map<RunId, Bytes> runs;
  for (const RunSummary& run : listing.value().runs) runs[run.id] = Encode(run);
  return runs;
}

// The oracle is the listing of all runs, which reads each entry from etcd.
void CheckAgainstEtcd(SimulatedCluster& cluster, const std::string& user) {
  const std::map<RunId, Bytes> recent = ById(Ask(cluster, ListRunsFrom{.only = {.since = 1ms}}, user));
  const Result<ListRunsFrom::Reply> all = Ask(cluster, ListRunsFrom(), user);
  if (recent != ById(all)) return cluster.Breach(user + " is not listed what etcd has");
  ReadDigests request;
  for (const auto& [run, entry] : cluster.entries()) request.runs.push_back(run);
  const Digests digests = Ask(cluster, request, user).value();
  for (const auto& [run, digest] : digests) {
    if (!recent.contains(run)) return cluster.Breach(user + " has the digest of a run that is not theirs to read");
    if (digest != Encode(run, cluster.entries().at(run).status)) return cluster.Breach("a digest is out of date");
  }
  for (const RunSummary& run : all->runs) {
    const bool has_one = run.status == RunStatus::kRunning || cluster.entries().at(run.id).has_settled_results();
    if (has_one && !digests.contains(run.id)) return cluster.Breach("a run has no digest");
  }
}

TEST(Listing, FromMemoryIsThatFromEtcdAndGivesEachUserOnlyTheirOwn) {
  CheckScenario(8, 5, [](SimulatedCluster& cluster, Scenario& scenario) {
    std::deque<ModelClient> clients;
    for (int step = 0; step < 10 && !cluster.breach(); ++step) {
      const std::uint64_t what = clients.empty() ? 0 : cluster.Below(6);
      if (what <= 1) clients.emplace_back(cluster, schedule::testing::FlatProgram(2, what == 0 ? 10 : 3'600'000));
      ModelClient& client = what <= 1 ? clients.back() : clients[cluster.Below(clients.size())];
      const auto is_removed = [&] { return cluster.entries().at(client.run()).removed(); };
      scenario.Finish("something changes", [&] {
        if (what <= 1) client.Submit();
        if (what == 0) client.Wait();
        const bool is_hers = !is_removed() && cluster.entries().at(client.run()).spec.user == "ann";
        if ((what == 2 || what == 3) && is_hers) client.Stop(/*remove=*/what == 3);
        if (what == 4) std::ignore = Ask(cluster, AssignRuns{{{client.run(), {"bob"}}}}, kAdministrator);
      });
      if (what == 5) cluster.Crash(cluster.AnyNode(), 1s);
      cluster.RunFor(what == 5 ? 20s : what == 0 || what == 4 ? 0s : 4s);
      MakeDigestsEverywhere(cluster);
      scenario.Finish("it is listed", [&] {
        for (const char* user : {"ann", "bob", "eve", kAdministrator}) CheckAgainstEtcd(cluster, user);
      });
    }
  });
}

void CheckCostOfListing(std::uint32_t nodes, std::uint32_t jobs) {
  CheckScenario(1, nodes, [&](SimulatedCluster& cluster, Scenario& scenario) {
    std::deque<ModelClient> clients;
    ReadDigests request;
    for (std::uint32_t job = 0; job < jobs; ++job) {
      ModelClient& client = clients.emplace_back(cluster, schedule::testing::FlatProgram(1, 3'600'000));
      scenario.Finish("a job is taken", [&] { client.Submit(); });
      request.runs.push_back(client.run());
    }
    cluster.RunFor(12s);
    MakeDigestsEverywhere(cluster);
    // The least of a few, since the nodes also read etcd by themselves.
    std::uint64_t least = UINT64_MAX;
    for (int tries = 0; tries < 5; ++tries, cluster.RunFor(2300ms)) {
      scenario.Finish("it is listed", [&] {
        const std::uint64_t before = cluster.etcd().transactions();
        const ListRunsFrom earlier{.only = {.last_before = {{JobKey(), 1ms}}}, .is_follow_up = true};
        if (ById(Ask(cluster, ListRunsFrom{.only = {.since = 1ms}}, "ann")).size() != jobs ||
            Ask(cluster, request, "ann").value().size() != jobs || !Ask(cluster, earlier, "ann")) {
          cluster.Breach("a run is missing");
        }
        least = std::min(least, cluster.etcd().transactions() - before);
      });
    }
    // A real node puts each to two members.
    if (2 * least >= 20) cluster.Breach(fmt::format("it took {} transactions", least));
  });
}

TEST(Listing, TakesUnderTwentyRequestsOfEtcd) { CheckCostOfListing(12, 48); }

}  // namespace
}  // namespace tine::simulation
