#include <gtest/gtest.h>

#include "abi/tests.h"
#include "execute/task/test_list.h"
#include "execute/task/testing/scripted_task.h"

namespace tine {
namespace {

TEST(Timeout, NoAttemptAtABootMayStopShortOfTextThatWasShown) {
  Script script;
  script.Call(abi::Call::kStartTimeout, {});
  const std::vector<std::uint64_t> slices = {5, 9};
  for (const std::uint64_t count : slices) {
    script.Store(abi::kTimeoutCounter, count);
    script.Call(abi::Call::kWriteText, {0, Script::kKept.begin, 3});
  }
  ScriptedAttempt boot(script, {});
  const TestList list = {
      .setups = {{.timeout = std::chrono::hours(1)}}, .tests = {{.name = "t"}}, .boot = SharedBoot()};
  ASSERT_TRUE(AddTestList(list, boot.job_files, boot.job));
  ASSERT_TRUE(boot.Run());
  EXPECT_EQ(boot.slices_at_text, slices);
}

}  // namespace
}  // namespace tine
