#include "cluster/health/disk_probe.h"

#include <gmock/gmock.h>

#include <atomic>

#include "net/testing/test_nodes.h"

namespace tine::health {
namespace {

TEST(DiskProbe, SaysWhileItsFolderIsGone) {
  const TestNodes scratch(0);
  const std::filesystem::path folder = scratch.folder() / "data";
  DiskProbe probe(folder, {});
  const auto failure = [&] { return probe.Refresh({}), probe.Read().failure; };
  EXPECT_TRUE(Eventually([&] { return failure().contains(folder.native()); }));
  std::filesystem::create_directories(folder);
  EXPECT_TRUE(Eventually([&] { return failure().empty(); }));
}

TEST(DiskProbe, ExcusesAsMuchOfAWaitAsTheNodesOwnTrafficExplains) {
  const TestNodes scratch(0);
  for (const std::uint64_t bytes_per_look : {0ULL, 1ULL << 32}) {
    std::atomic<std::uint64_t> traffic = 0;
    DiskProbe probe(scratch.folder(),
                    {.traffic = [&] { return DiskProbe::Traffic{.written = traffic += bytes_per_look}; }});
    probe.Refresh({});
    ASSERT_TRUE(Eventually([&] { return probe.Read().wait > Duration(); }));
    const DiskProbe::Reading reading = probe.Read();
    EXPECT_EQ(reading.unexplained, bytes_per_look == 0 ? reading.wait : Duration());
  }
}

TEST(DiskProbe, ReadsExcuseAShortWaitButDoNotHideASyncThatHangs) {
  using namespace std::chrono_literals;
  const TestNodes scratch(0);
  std::atomic<std::uint64_t> read = 0;
  DiskProbe probe(scratch.folder(), {.traffic = [&] { return DiskProbe::Traffic{.read = read += 1ULL << 32}; },
                                     .oldest_call = [began = After(-10s)] { return began; }});
  probe.Refresh({});
  const DiskProbe::Reading reading = probe.Read();
  EXPECT_GE(reading.wait, 10s);
  EXPECT_EQ(reading.wait - reading.unexplained, 1s);
}

// K47. tests/progress/test_slight_faults.py expects it to fail.
TEST(DiskProbe, DISABLED_CountsACallThatHangsJustAfterGigabytesWereWritten) {
  using namespace std::chrono_literals;
  const TestNodes scratch(0);
  std::atomic<std::uint64_t> written = 0;
  DiskProbe probe(scratch.folder(), {.traffic = [&] { return DiskProbe::Traffic{.written = written}; },
                                     .oldest_call = [] { return After(-20s); }});
  probe.Refresh({});
  written = 1ULL << 32;
  EXPECT_GE(probe.Read().unexplained, 2s);
}

TEST(DiskProbe, CountsARealCallThatIsOverdueThoughItsOwnFileIsFine) {
  using namespace std::chrono_literals;
  const TestNodes scratch(0);
  std::optional<Time> oldest = After(-1h);
  DiskProbe probe(scratch.folder(), {.oldest_call = [&] { return oldest; }});
  probe.Refresh({});
  EXPECT_GE(probe.Read().unexplained, 1h);
  oldest.reset();
  EXPECT_LT(probe.Read().unexplained, 1h);
}

TEST(DiskProbe, CountsASpellOfSlowCallsUnlessItsOwnTrafficExplainsThem) {
  using namespace std::chrono_literals;
  const TestNodes scratch(0);
  for (const std::uint64_t bytes_per_look : {0ULL, 1ULL << 32}) {
    std::atomic<std::uint64_t> traffic = 0;
    DiskProbe probe(scratch.folder(),
                    {.traffic = [&] { return DiskProbe::Traffic{.written = traffic += bytes_per_look}; },
                     .slow_spell = [] { return DiskCall::SlowSpell{After(-4s), After(0s), 4}; }});
    probe.Refresh({});
    EXPECT_EQ(probe.Read().unexplained >= 500ms, bytes_per_look == 0);
  }
}

}  // namespace
}  // namespace tine::health
