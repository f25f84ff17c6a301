#include "tools/debug/command/process_survey.h"

#include <fmt/ranges.h>
#include <sys/wait.h>

#include <algorithm>
#include <charconv>
#include <cstring>
#include <ranges>

#include "base/quoted.h"

namespace tine {
namespace {

using abi::command::Ending;
using Why = abi::command::Stop::Why;

constexpr std::size_t kNameBytes = 15;  // Linux cuts a process's name there.
constexpr std::size_t kMostListedNames = 60;

// As a shell gives it.
int ExitCodeOf(int wait_status) {
  return WIFSIGNALED(wait_status) ? 128 + WTERMSIG(wait_status) : WEXITSTATUS(wait_status);
}

std::string DescribeStatus(int wait_status) {
  if (!WIFSIGNALED(wait_status)) return fmt::format("exits with status {}", WEXITSTATUS(wait_status));
  const char* const name = sigabbrev_np(WTERMSIG(wait_status));
  return name != nullptr ? fmt::format("is killed by SIG{}", name)
                         : fmt::format("is killed by signal {}", WTERMSIG(wait_status));
}

std::string_view DescribeEnding(Ending ending) {
  if (ending == Ending::kTimedOut) return "times out";
  return ending == Ending::kOutOfTicks ? "runs out of ticks" : ending == Ending::kFailed ? "fails" : "ends";
}

}  // namespace

// SIGPIPE is how the left of a pipeline learns that it is done.
bool ProcessSurvey::Life::has_failed() const { return wait_status.value_or(0) != 0 && wait_status != SIGPIPE; }

bool ProcessSurvey::Life::has_crashed() const {
  return wait_status && std::ranges::count(std::array{SIGSEGV, SIGBUS, SIGILL, SIGFPE, SIGTRAP, SIGABRT}, *wait_status);
}

ProcessSurvey::ProcessSurvey(ProcessChoice choice) : choice_(std::move(choice)) {
  const std::string_view word = choice_.process;
  std::uint32_t id = 0;
  const auto [end, error] = std::from_chars(word.begin(), word.end(), id);
  if (error == std::errc() && end == word.end()) wanted_id_ = id;
}

bool ProcessSurvey::Add(const abi::command::Stop& stop, const std::string& name) {
  const Deed deed = {count_++, stop.process};
  Life& life =
      lives_.try_emplace(stop.process, stop.process, stop.parent, name, deed.landmark, deed.landmark).first->second;
  switch (stop.why) {
    case Why::kLoaded:
      life.name = name;
      life.start = deed.landmark;
      loads_[name].push_back(deed);
      if (!choice_.has_end && (choice_.process.empty() || stop.process == wanted_id_)) return true;
      return !choice_.at_end && !wanted_id_ && name == choice_.process.substr(0, kNameBytes);
    case Why::kPrints:
      // A `tee` prints it later than the simulator, and a compiler may have written it to a file earlier.
      if (has_printed_to_stream_) return false;
      printed_ = deed;
      has_printed_to_stream_ = stop.value == STDOUT_FILENO || stop.value == STDERR_FILENO;
      return false;
    case Why::kDies:
    case Why::kEnded:
      if (!life.end) life.end = deed.landmark;
      life.wait_status = static_cast<int>(stop.value);
      return !choice_.at_end && stop.process == wanted_id_;
    case Why::kTestEnds:
      test_end_ = deed;
      ending_ = static_cast<Ending>(stop.value);
      return false;
    default:
      return false;
  }
}

// Its last child that failed, unless it went on to start another, and then ended otherwise than that child had.
const ProcessSurvey::Life* ProcessSurvey::FindChildToBlame(const Life& parent) const {
  if (!parent.has_failed() || WIFSIGNALED(*parent.wait_status)) return nullptr;
  const Life* last = nullptr;
  std::uint64_t last_birth = 0;
  for (const Life& child : lives_ | std::views::values) {
    if (child.parent != parent.id || child.birth <= parent.birth) continue;
    last_birth = child.birth;
    if (child.has_failed() && child.end < parent.end && (last == nullptr || child.end > last->end)) last = &child;
  }
  if (last == nullptr) return nullptr;
  const bool has_gone_on = last_birth > last->end;
  return has_gone_on && ExitCodeOf(*last->wait_status) != ExitCodeOf(*parent.wait_status) ? nullptr : last;
}

ProcessPlace ProcessSurvey::FindFailure() const {
  const Life* blamed = &lives_.begin()->second;
  while (const Life* child = FindChildToBlame(*blamed)) blamed = child;
  if (blamed->has_crashed()) return EndOf(*blamed);
  if (printed_) {
    return {printed_->landmark, printed_->process,
            fmt::format("{} prints the test's first error", lives_.at(printed_->process).Label())};
  }
  if (test_end_ && ending_ != Ending::kExited && ending_ != Ending::kSignalled) {
    return EndOf(lives_.at(test_end_->process));
  }
  // Otherwise a pipeline would hide it.
  for (const Life& life : lives_ | std::views::values | std::views::reverse) {
    if (life.has_crashed()) return EndOf(life);
  }
  return EndOf(*blamed);
}

ProcessPlace ProcessSurvey::EndOf(const Life& life) const {
  if (life.end) return {*life.end, life.id, fmt::format("{} {}", life.Label(), DescribeStatus(*life.wait_status))};
  return {count_ - 1, life.id, fmt::format("{} is here when the test {}", life.Label(), DescribeEnding(ending_))};
}

ProcessPlace ProcessSurvey::StartOf(const Life& life, std::uint64_t landmark) const {
  const bool is_last = landmark == life.start;
  return {landmark, life.id, fmt::format("{} ({}) starts", is_last ? life.name : choice_.process, life.id)};
}

Result<ProcessPlace> ProcessSurvey::Choose() const {
  if (lives_.empty()) return Fail(ErrorKind::kBadInput, "the command started no process; `tine tests` says why");
  const ProcessPlace failure = FindFailure();
  std::uint32_t id = wanted_id_.value_or(failure.process);
  if (!wanted_id_ && !choice_.process.empty()) {
    const auto loads = loads_.find(choice_.process.substr(0, kNameBytes));
    if (loads == loads_.end()) return FailAsUnknown();
    const Deed& first = loads->second.front();
    if (!choice_.at_end) return StartOf(lives_.at(first.process), first.landmark);
    if (std::ranges::count(loads->second, id, &Deed::process) == 0) id = first.process;
  }
  const auto life = lives_.find(id);
  if (life == lives_.end()) return FailAsUnknown();
  if (!choice_.at_end) return StartOf(life->second, life->second.start);
  return id == failure.process ? failure : EndOf(life->second);
}

std::unexpected<Error> ProcessSurvey::FailAsUnknown() const {
  std::vector<std::string> names;
  for (const auto& [name, loads] : loads_) {
    if (names.size() == kMostListedNames) names.emplace_back("and more");
    if (names.size() > kMostListedNames) break;
    std::vector<std::string> ids;
    for (const Deed& load : loads | std::views::take(3)) ids.push_back(std::to_string(load.process));
    names.push_back(fmt::format("{} ({}{})", name, fmt::join(ids, ", "), loads.size() > ids.size() ? ", ..." : ""));
  }
  return Fail(ErrorKind::kBadInput, "the test has no process {}; it ran {}", Quoted(choice_.process),
              fmt::join(names, ", "));
}

}  // namespace tine
