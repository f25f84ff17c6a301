// What an attempt does for its job's list of tests.
#include <csignal>

#include "abi/timed_out.h"
#include "execute/judge/time_of_timeout.h"
#include "execute/task/attempt.h"
#include "execute/task/test_steps.h"

namespace tine {
namespace {

std::chrono::nanoseconds Charge(const TestSteps& steps, Stage& stage) {
  stage.tool_time += steps.usage().processor_time;
  stage.peak_bytes_of_steps = std::max(stage.peak_bytes_of_steps, steps.usage().peak_bytes);
  return steps.usage().processor_time;
}

}  // namespace

Result<> Attempt::FindTestPart() {
  TRY(test_.Find(stage_.blobs));
  if (test_.list() == nullptr) return {};
  cpu_clock_then_ = ReadCpuClock();
  thread_clock_then_ = ThreadCpuTime();
  const Range changed = TRY(stage_.map.ShowTestFiles(test_.FileSets()));
  return changed.empty() ? Result<>() : stage_.pager.Evict(changed);
}

Result<> Attempt::StartTest() {
  TRY(test_.Start());
  if (!test_.has_steps()) return {};
  TestSteps steps(stage_.context, task_, stage_.blobs, host_, files_, test_, stage_.stop);
  const std::optional<std::string> failure = TRY(steps.Begin());
  cpu_time_then_ += Charge(steps, stage_);
  ended_ = failure.has_value();
  if (!failure || inspector_ == nullptr) return {};
  return Fail(ErrorKind::kBadInput, "the bench of task {} never ran, since its {}; `tine logs` gives that step's text",
              id_.ToString(), failure->substr(0, failure->find('\n')));
}

Result<std::uint64_t> Attempt::DescribeTest(Address arguments) {
  abi::Test test = test_.Describe();
  if (test_.setup().before && TRY(BeforeHadSeed(files_))) test.has_other_seeds = 0;
  TRY(guest_.Write(arguments, BytesOf(test)));
  return Answer(ToBytes(AsBytes(test_.setup().clock)));
}

Result<> Attempt::RunTests(std::uint64_t argument) {
  if (!id_.is_root() || test_.list() == nullptr || result_.outcome != Outcome::kOk) {
    throw TaskFault{.reason = "the task asked to run tests that are not its own to run"};
  }
  timeout_.NoteEnd();
  TRY(timeout_.Finish());
  const auto count = static_cast<std::uint32_t>(test_.list()->tests.size());
  std::vector<ChildHint> hints;
  for (const ListedTest& test : test_.list()->tests) {
    const TestSetup& setup = test_.list()->setups[test.setup];
    hints.push_back(
        {.name = test.name, .cost = setup.cost_seconds, .memory_bytes = setup.memory_bytes, .kind = test.setup});
  }
  host_.DescribeChildren(hints);
  TRY(children_.Fork({.parent = id_, .count = count, .argument = argument, .thread_pointer = stage_.thread_pointer}));
  files_.ForgetOwn();  // Each test has its copy.

  TRY(BeforeWaiting());
  const abi::Join all = {.count = count};
  const Children::Joined joined = TRY(inspector_ != nullptr ? inspector_->Join(all) : children_.Join(all));
  TRY(SumCoverage(joined.reports));
  if (const std::size_t failures = joined.unwaived_failures; failures > 0) {
    result_ = {.outcome = Outcome::kFailed,
               .exit_code = 1,
               .reason = fmt::format("exit with status 1: {} of {} tests did not pass", failures, count)};
  }
  ended_ = true;
  return {};
}

void Attempt::ExplainFailedBoot() {
  if (!id_.is_root() || test_.list() == nullptr || children_.has_forked() || result_.outcome != Outcome::kFailed)
    return;
  result_.reason = "no test ran, since their shared boot failed: " + result_.reason;
}

void Attempt::StartTimeout() {
  if (const auto limit = test_.setup().timeout) timeout_.Start(*limit);
}

bool Attempt::MayTimeOut() const { return !rollback_.is_active() || rules_version() >= 14; }

Result<> Attempt::WatchTimeout() {
  if (!timeout_.has_started() || !MayTimeOut()) return {};
  const std::chrono::nanoseconds used = TimeTowardsTimeout();
  TRY(timeout_.BeforeRunning(used));
  // A debugger may have changed the task, and can stop it.
  return inspector_ == nullptr && TRY(timeout_.HasOutrunItsLog(used)) ? LogLacksTimeout(id_) : Result<>();
}

std::chrono::nanoseconds Attempt::TimeTowardsTimeout() const {
  return children_.has_any_overrun() ? std::chrono::nanoseconds::max() : CpuTime();
}

bool Attempt::HasOverrunUnlogged() const {
  if (test_.list() == nullptr || id_.depth() < 2 || timeout_.has_started() || rules_version() < 15) return false;
  return test_.setup().timeout && TimeTowardsTimeout() >= *test_.setup().timeout;
}

Result<std::uint64_t> Attempt::TimeOut(Address arguments) {
  const auto [tick, simulated_time] = rules_version() >= 15 ? TRY(guest_.Read<abi::TimedOut>(arguments))
                                                            : abi::TimedOut{TRY(guest_.Read<std::uint64_t>(arguments))};
  if (test_.is_test()) result_.test = {.timed_out = true};
  std::string reason = test_.DescribeTimeout("tick", tick);
  if (simulated_time != abi::TimedOut::kUnknown) reason = WithTimeOfTimeout(std::move(reason), simulated_time);
  throw TaskFault{.reason = std::move(reason), .signal = SIGXCPU};
}

std::chrono::nanoseconds Attempt::ReadCpuClock() const { return stage_.sandbox->cpu_time() + tools_.charged_time(); }

std::chrono::nanoseconds Attempt::CpuTime() const { return cpu_time_then_ + ReadCpuClock() - cpu_clock_then_; }

Result<> Attempt::PrepareTestForCheckpoint() {
  if (test_.list() == nullptr) return {};
  const std::chrono::nanoseconds cpu_clock = stage_.sandbox->cpu_time() + tools_.final_charged_time();
  cpu_time_then_ += cpu_clock - std::exchange(cpu_clock_then_, cpu_clock);
  const std::chrono::nanoseconds thread_clock = ThreadCpuTime();
  node_time_then_ += thread_clock - std::exchange(thread_clock_then_, thread_clock);
  return timeout_.BeforeCheckpoint();
}

Result<> Attempt::ConcludeTest() {
  result_.test = {.timed_out = result_.test && result_.test->timed_out, .cpu_time = CpuTime()};
  if (test_.has_steps()) {
    TestSteps steps(stage_.context, task_, stage_.blobs, host_, files_, test_, stage_.stop);
    TRY(steps.Conclude(result_, CpuTime()));
    result_.test->cpu_time += Charge(steps, stage_);
  } else {
    TRY(test_.Conclude(result_, stage_.blobs));
  }
  if (result_.test) result_.test->cpu_time += node_time_then_ + ThreadCpuTime() - thread_clock_then_;
  return {};
}

}  // namespace tine
