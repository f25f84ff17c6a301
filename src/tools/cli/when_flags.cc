#include "tools/cli/when_flags.h"

#include <charconv>

#include "tools/signals/first_error.h"

namespace tine {

Result<When> WhereItFailed(SavedRun& saved, const TaskId& task, TaskTimeline& timeline, Omissions& doubts,
                           Console& console) {
  const FirstError error = TRY(FindFirstError(saved, task, timeline));
  if (!error.doubt.empty())
    doubts.push_back(error.doubt + ", so this is the task's end; give a time for another moment");
  if (error.is_before_evaluations) {
    console.Say("tine: its first error came before its first evaluation, and it went on after that");
  } else if (error.has_gone_on) {
    console.Say(
        fmt::format("tine: its first error was at time {}, and it went on after that", error.when.time.value_or(0)));
  }
  return error.when;
}

CLI::Option* AddTimeOption(CLI::App& command, const std::string& name, std::optional<std::uint64_t>& time,
                           const std::string& description) {
  const auto parse = [&time, name](const std::string& given) {
    std::string digits = given;
    std::erase(digits, '_');
    const auto [end, error] = std::from_chars(digits.data(), digits.data() + digits.size(), time.emplace());
    if (error == std::errc() && *end == '\0') return;
    throw CLI::ValidationError(
        name, "'" + given + "' is no whole number; count in steps of the simulator's precision, with no unit");
  };
  return command.add_option_function<std::string>(name, parse, description)->type_name("T");
}

CLI::Option* AddEvaluationsFlag(CLI::App& command, bool& evaluations) {
  return command.add_flag("--evaluations", evaluations, "Count time in evaluations of the model");
}

void AddWhenOptions(CLI::App& command, WhenFlags& flags) {
  CLI::Option* time =
      AddTimeOption(command, "--time", flags.time, "After the task's last evaluation at or before this time");
  command.add_flag("--end", flags.end, "Where the task first failed, or else after its last evaluation")
      ->excludes(time);
  AddEvaluationsFlag(command, flags.evaluations);
}

}  // namespace tine
