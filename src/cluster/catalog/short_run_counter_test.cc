#include "cluster/catalog/short_run_counter.h"

#include <gtest/gtest.h>

#include <thread>

#include "cluster/etcd/memory_store.h"

namespace tine {
namespace {

using namespace std::chrono_literals;

struct SlowStore : etcd::MemoryStore {
  Result<etcd::Outcome> Commit(const etcd::Transaction& transaction) override {
    std::this_thread::sleep_for(delay);
    ++commits;
    return MemoryStore::Commit(transaction);
  }

  std::chrono::milliseconds delay{};
  std::size_t commits = 0;
};

TEST(ShortRunCounter, ListsManyRunsAgainOnlyForAnotherView) {
  SlowStore store;
  RunTable table(store);
  ClusterView view{.hosts = {0}, .live = {{NodeId{0}, etcd::Incarnation{1}}}};
  const Part part{.holders = {{NodeId{0}, etcd::Incarnation{1}}}};
  std::vector<StoredEntry> runs;
  for (std::uint64_t id = 0; id < RunTable::kPageEntries; ++id) {
    runs.push_back({{.id = RunId{id}, .stage = RunStage::kSettled, .parts = {part}}});
  }
  ASSERT_TRUE(table.Replace(runs));

  ShortRunCounter counter([&](const auto& filter) { return table.ListAll(RunTable::Scope::kAll, nullptr, filter); });
  store.delay = 300ms;
  EXPECT_EQ(counter.Count(view), 0);
  store.delay = {};
  store.commits = 0;
  EXPECT_EQ(counter.Count(view), 0);
  EXPECT_EQ(store.commits, 0);
  view.live.clear();
  EXPECT_EQ(counter.Count(view), runs.size());
}

}  // namespace
}  // namespace tine
