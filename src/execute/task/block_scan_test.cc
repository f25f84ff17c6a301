#include "execute/task/block_scan.h"

#include <gtest/gtest.h>

#include <random>

namespace tine {
namespace {

TEST(ScanBlock, FindsWhatALookAtEachByteFinds) {
  for (unsigned seed = 0; seed < 200; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937 random(seed);
    Block noise{};
    std::ranges::generate(noise, std::ref(random));
    const Block& baseline = seed % 2 == 0 ? ZeroBlock() : noise;
    Block contents = baseline;
    Block marks{};
    for (unsigned turn = random() % 30; turn > 0; --turn) {
      const std::size_t begin = random() % kBlockBytes;
      const std::size_t size = std::min(1 + random() % (1U << random() % 17), kBlockBytes - begin);
      if (random() % 3 != 0) std::fill_n(&contents[begin], size, random());
      if (random() % 3 != 0) std::fill_n(&marks[begin], size, random() % 4 == 0 ? random() : 0xff);
    }
    const Pages pages = seed % 3 == 0 ? static_cast<Pages>(random()) : kAllPages;

    const Block marks_before = marks;
    Block reported{};
    BlockChanges changes;
    changes.stored.Set(0, kBlockBytes);
    changes.changed.Set(0, kBlockBytes);
    const Pages written = ScanBlock({contents, baseline, marks, pages}, changes,
                                    [&](std::uint32_t at, ByteView wild) { std::ranges::copy(wild, &reported[at]); });

    Pages expected = 0;
    for (std::uint32_t at = 0; at < kBlockBytes; ++at) {
      const bool is_open = (pages & PagesOf(at, at + 1)) != 0;
      const bool stored = is_open && marks_before[at] != 0;
      const bool changed = is_open && !stored && contents[at] != baseline[at];
      if (stored || changed) expected |= PagesOf(at, at + 1);
      ASSERT_TRUE(changes.stored.Test(at) == stored && changes.changed.Test(at) == changed) << at;
      ASSERT_TRUE(marks[at] == (is_open ? 0 : marks_before[at])) << at;
      ASSERT_TRUE(!stored || marks_before[at] == 0xff || reported[at] == marks_before[at]) << at;
    }
    EXPECT_EQ(written, expected);
  }
}

}  // namespace
}  // namespace tine
