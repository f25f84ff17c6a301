#include "tools/dashboard/waveforms.h"

#include <gmock/gmock.h>

#include "base/process.h"
#include "base/scratch_folder.h"
#include "base/small_file.h"

namespace tine {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

constexpr auto kLong = 600s;

// A script stands in for `tine wave`. $2 is the task, and $4 the file.
class WaveformsTest : public testing::Test {
 protected:
  void Start(const Waveforms::Limits& limits, std::string_view script = ":") {
    const std::string whole = fmt::format("cd '{}'; echo $$ >part$2; mv part$2 $2; {}; exec sleep {}",
                                          folder_.path().native(), script, kLong.count());
    waveforms_.emplace(std::vector<std::string>{"/bin/sh", "-c", whole}, limits);
  }

  std::string Ask(std::string_view task) {
    return waveforms_->Get(fmt::format("a00000000000000/{}/time/end", task)).value().body;
  }

  std::string AwaitFailure(std::string_view task) {
    std::string answer;
    while (!answer.contains("failed")) answer = Ask(task);
    return answer;
  }

  // Nothing, if it has ended already.
  std::optional<Process> AwaitProcess(const std::string& task) {
    while (!exists(folder_.path() / task)) Ask(task);
    return Process::Find(std::stoi(ReadSmallFile(folder_.path() / task).value()));
  }

  const ScratchFolder folder_ = ScratchFolder::In(testing::TempDir()).value();
  std::optional<Waveforms> waveforms_;
};

TEST_F(WaveformsTest, OnlySoManyAreMadeAtOnceAndNoneOutlivesTheCommand) {
  Start({.most_at_once = 2, .most_time_unasked = kLong});
  const std::optional<Process> first = AwaitProcess("0.1"), second = AwaitProcess("0.2");
  EXPECT_THAT(Ask("0.3"), HasSubstr("waiting"));
  EXPECT_THAT(Ask("0.2"), HasSubstr("making"));
  first.value().Kill();
  EXPECT_THAT(AwaitFailure("0.1"), HasSubstr("killed"));
  const std::optional<Process> third = AwaitProcess("0.3");
  waveforms_.reset();
  EXPECT_TRUE(second.value().ended() && third.value().ended());
}

TEST_F(WaveformsTest, OneThatNobodyAsksAboutIsStopped) {
  Start({.most_time = kLong, .most_time_unasked = 1s});
  const std::optional<Process> process = AwaitProcess("0.1");
  EXPECT_TRUE(!process || process->AwaitEnd(kLong / 10));
}

TEST_F(WaveformsTest, OneThatTakesTooLongIsStopped) {
  Start({.most_time = 0s});
  EXPECT_THAT(AwaitFailure("0.1"), HasSubstr("it took over 0 s"));
}

TEST_F(WaveformsTest, OneThatGrowsTooLargeIsStopped) {
  Start({.most_file_bytes = 1 << 20}, R"(truncate -s 2M "$4")");
  EXPECT_THAT(AwaitFailure("0.1"), HasSubstr("it has over 1 MiB"));
}

}  // namespace
}  // namespace tine
