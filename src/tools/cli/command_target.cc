#include "tools/cli/command_target.h"

#include <re2/re2.h>

#include "execute/task/test_list.h"

namespace tine {
namespace {

// The start of a line is enough to know it by, and a long one may not have been written in one piece.
constexpr std::size_t kMostSoughtBytes = 1000;

// Empty if it has passed, or did not end.
Result<std::string> ReasonOf(SavedRun& saved, const TaskId& task) {
  if (const std::optional<StepNumber> step = saved.StepOf(task)) return TRY(saved.StepAt(*step)).failure.value_or("");
  const std::optional<Leftover> left = TRY(FindUnjoined(saved.manifest().record, task, saved));
  return left && left->verdict == Leftover::Verdict::kFailed ? left->reason : "";
}

// The line of a log that the reason ends by naming. Empty if there is none, or if the log is gone.
std::string FindErrorLine(SavedRun& saved, const std::string& test, const std::string& reason) {
  std::string log;
  std::uint64_t wanted = 0;
  if (!RE2::PartialMatch(reason, R"(\nat (.+):(\d+)$)", &log, &wanted)) return "";
  const auto& files = saved.manifest().record.files;
  const auto file = files.find(test + "/" + log);
  if (file == files.end()) return "";
  std::string line;
  std::uint64_t number = 1;
  std::ignore = FileReader(saved, file->second).ForEachChunk([&](ByteView chunk) -> Result<> {
    for (const char byte : AsText(chunk)) {
      if (byte == '\n' && number++ == wanted) return Fail(ErrorKind::kCancelled, "the line is found");
      if (byte != '\n' && number == wanted && line.size() < kMostSoughtBytes) line += byte;
    }
    return {};
  });
  if (line.ends_with('\r')) line.pop_back();  // A terminal may have added it.
  return line;
}

}  // namespace

Result<std::optional<CommandSession>> FindCommandToDebug(PastRun& past, const GdbSession& asked,
                                                         const CommandFlags& flags, const WhenFlags& when) {
  using enum ErrorKind;
  const TaskId& task = asked.target.task;
  const RunContext& context = past.context();
  const bool is_listed = context.job.tests && task.depth() == 1 && !asked.target.after_join;
  const TestList* const list = is_listed ? &*TRY(context.test_list->Read(context.job, past.blobs())) : nullptr;
  const ListedTest* const test =
      is_listed && task.number() < list->tests.size() ? &list->tests[task.number()] : nullptr;
  const TestSetup& setup = test != nullptr ? list->setups[test->setup] : TestSetup();
  const std::string reason = setup.command || setup.before || setup.after ? TRY(ReasonOf(past.saved(), task)) : "";

  const Finding::Part failed_in = FindingOfReason(reason).part;

  // A bench whose `before` has failed never ran.
  const std::string part =
      flags.part.empty() && setup.before && failed_in == Finding::Part::kBefore ? "before" : flags.part;
  if (!part.empty() && !(part == "before" ? setup.before : setup.after)) {
    return Fail(kBadInput, "task {} has no `{}`", task.ToString(), part);
  }
  if (part.empty() && !setup.command) {
    if (!flags.process.empty()) {
      return Fail(kBadInput, "--process is for a command, or with --part for a step, and task {} is neither",
                  task.ToString());
    }
    if (setup.after && failed_in == Finding::Part::kAfter) {
      const std::string_view hint =
          "tine: this is the bench; the test failed in its `after`, which --part after opens\n";
      asked.on_text(abi::Stream::kStderr, AsBytes(hint));
    }
    return std::nullopt;
  }
  if (when.time || when.evaluations) {
    return Fail(kBadInput, "a command has no simulated time that Tine knows of; use --end, or set a breakpoint");
  }
  const bool has_failed_there = part.empty() || reason.starts_with(part + " failed: ");
  return CommandSession{
      .task = task,
      .part = part,
      .choice = {.process = flags.process,
                 .at_end = when.end,
                 .error_line = has_failed_there ? FindErrorLine(past.saved(), test->name, reason) : ""},
      .gdb_arguments = asked.gdb_arguments,
      .run_to_end = asked.run_to_end,
      .on_text = asked.on_text};
}

}  // namespace tine
