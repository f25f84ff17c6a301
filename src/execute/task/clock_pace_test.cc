#include "execute/task/clock_pace.h"

#include <gtest/gtest.h>

namespace tine {
namespace {

using namespace std::chrono_literals;

struct Reader {
  // Returns how many readings were logged.
  std::int64_t ReadEvery(ClockPace::Duration gap, ClockPace::Duration length) {
    std::int64_t logged = 0;
    for (const ClockPace::Time end = now + length; now < end; ++logged) {
      lease = pace.NextLease(now, repeats);
      repeats = lease / gap;
      now += (repeats + 1) * gap;
    }
    return logged;
  }

  ClockPace pace;
  ClockPace::Time now = ClockPace::Time(1h);
  ClockPace::Duration lease{};
  std::int64_t repeats = 0;
};

TEST(ClockPace, ReadingsThatAreFewOrFarApartAreAllExact) {
  EXPECT_EQ(Reader().ReadEvery(1us, 16us), 16);
  EXPECT_EQ(Reader().ReadEvery(3ms, 30s), 10'000);
}

TEST(ClockPace, NoRateOfReadingLogsMoreThanAboutFourHundredASecond) {
  for (ClockPace::Duration gap = 20ns; gap < 10ms; gap = gap * 5 / 4) {
    Reader reader;
    reader.ReadEvery(gap, 2s);
    EXPECT_LE(reader.ReadEvery(gap, 10s), gap < 1ms ? 1001 : 4020) << gap.count();
  }
}

TEST(ClockPace, ALeaseIsASmallPartOfTheTimeSinceTheFirstReading) {
  Reader reader;
  reader.ReadEvery(1us, 90ms);
  EXPECT_EQ(reader.lease, 1ms);
  reader.ReadEvery(1us, 1min);
  EXPECT_EQ(reader.lease, 10ms);
}

TEST(ClockPace, ReadingsAreExactAgainAfterAPause) {
  Reader reader;
  reader.ReadEvery(1us, 5s);
  reader.now += 100ms;
  EXPECT_EQ(reader.ReadEvery(1us, 16us), 16);
}

}  // namespace
}  // namespace tine
