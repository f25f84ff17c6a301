#include "base/simulation/seeds.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <csignal>

namespace tine::simulation {
namespace {

std::string g_advice;

std::uint64_t FromEnvironment(const char* name, std::uint64_t otherwise) {
  const char* text = std::getenv(name);
  return text != nullptr ? std::stoull(text) : otherwise;
}

void AdviseAndDie(int signal) {
  std::ignore = write(STDERR_FILENO, g_advice.data(), g_advice.size());
  std::signal(signal, SIG_DFL);
  std::raise(signal);
}

void OnCrash(void (*handler)(int)) {
  for (const int signal : {SIGABRT, SIGSEGV}) std::signal(signal, handler);
}

}  // namespace

void ForEachSeed(std::uint64_t count, const std::function<void(std::uint64_t seed)>& check) {
  const testing::TestInfo& test = *testing::UnitTest::GetInstance()->current_test_info();
  const std::uint64_t first = FromEnvironment("TINE_FIRST_SEED", 0);
  const std::uint64_t end = first + FromEnvironment("TINE_SEEDS", count);
  OnCrash(AdviseAndDie);
  for (std::uint64_t seed = first; seed < end && !testing::Test::HasFailure(); ++seed) {
    g_advice = fmt::format("repeat with: TINE_FIRST_SEED={} TINE_SEEDS=1 {} --gtest_filter={}.{}\n", seed,
                           program_invocation_name, test.test_suite_name(), test.name());
    SCOPED_TRACE(g_advice);
    check(seed);
  }
  OnCrash(SIG_DFL);
}

}  // namespace tine::simulation
