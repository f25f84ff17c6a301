#include "tools/report/outcome_text.h"

#include <fmt/ranges.h>

#include <bit>

#include "runs/run/run_id.h"
#include "runs/run/task_names.h"
#include "tools/report/test_cases.h"

namespace tine {
namespace {

using namespace std::chrono_literals;

std::string DescribeFree(const Conflict& conflict) {
  const std::vector<TaskId>& tasks = conflict.freed_by;
  return fmt::format(
      "{} freed or moved the block of {} bytes at {:#x}, which writes all of it: do that after the join, or fork with "
      ".keep = tine::only(...)",
      tasks.size() == 1 ? "task " + tasks.front().ToString() : "both", conflict.freed.size(), conflict.freed.begin);
}

std::string Remedy(const Conflict& conflict) {
  if (!conflict.explanation.empty()) return OneLine(conflict.explanation);
  if (!conflict.freed_by.empty()) return DescribeFree(conflict);
  if (conflict.function_local_static) {
    return "it is a function-local static: if each initialised it, touch it before the fork; if not, give each task "
           "its own";
  }
  const std::string variable = conflict.symbol.substr(0, conflict.symbol.rfind('+'));
  const bool is_named = !variable.empty() && variable != "heap" && !variable.contains(' ');
  return fmt::format("give each task its own element, or fork with .reduce = {{tine::sum({})}}",
                     is_named ? variable : "...");
}

std::string DescribeReplicas(std::span<const NodeId> nodes) {
  constexpr std::size_t kCopiesOfEachFile = 3;
  constexpr std::size_t kMostNamed = 9;
  if (nodes.size() > kMostNamed) return fmt::format("in parts on {} nodes", nodes.size());
  std::string text = nodes.size() > kCopiesOfEachFile ? "in parts on" : "on";
  for (const NodeId node : nodes) text += " " + ToString(node);
  return text;
}

std::string DescribeSafety(const Manifest& manifest) {
  if (!manifest.acknowledged) return "not acknowledged, which takes copies on three nodes of a lasting cluster";
  const std::string text = "acknowledged " + DescribeReplicas(manifest.replicas);
  if (manifest.input_replicas.empty() || manifest.input_replicas == manifest.replicas) return text;
  return text + ", its program and inputs " + DescribeReplicas(manifest.input_replicas);
}

}  // namespace

std::string DescribeConflict(const Conflict& conflict) {
  const std::string tasks = fmt::format("tasks {} and {}", conflict.other.ToString(), conflict.task.ToString());
  if (!conflict.file.empty()) {
    return fmt::format("{} both made the file /out/{}\n  give each task's file a name of its own", tasks,
                       conflict.file);
  }
  return fmt::format("{} both wrote {} ({:#x})\n  {}", tasks, conflict.symbol, conflict.address, Remedy(conflict));
}

std::string DescribeCause(const RunRecord& record) {
  if (record.conflict) return "conflict: " + DescribeConflict(*record.conflict);
  const TaskId& task = record.cause.task;
  const std::string& reason = record.cause.reason;
  if (task.is_root()) return "failed: task 0: " + reason;
  if (record.reason.ends_with(reason)) return "failed: task 0: " + record.reason;
  return fmt::format("failed: task 0: {}\n  task {} failed first: {}", record.reason, task.ToString(), reason);
}

Result<std::string> DescribeUnfinished(const RunRecord& record, BlobSource& blobs) {
  constexpr std::size_t kMostNamed = 20;
  std::vector<std::string> lines;
  std::vector<std::string> names;
  std::uint64_t unfinished = 0;
  if (record.leftovers.size == 0) return "";
  std::map<TaskId, std::string> given = TRY(ReadTaskNames(record, blobs));
  for (const Leftover& leftover : TRY(ReadLeftovers(record, blobs))) {
    const TaskId first = TaskId::Root().Child(leftover.first);
    std::string name = NameChildren(first, leftover.count);
    if (!given[first].empty())
      name += fmt::format(" ({}{})", OneLine(given[first]), leftover.count > 1 ? " and on" : "");
    if (leftover.verdict == Leftover::Verdict::kUnfinished) {
      unfinished += leftover.count;
      if (names.size() <= kMostNamed) names.push_back(names.size() < kMostNamed ? name : "more, which --junit lists");
    }
    if (leftover.reason.empty() || lines.size() == kMostNamed) continue;
    lines.push_back(fmt::format("tine: task {}{}: {}", name,
                                leftover.verdict == Leftover::Verdict::kFailed ? " failed" : "",
                                OneLine(leftover.reason)));
  }
  if (unfinished == 1) lines.push_back(fmt::format("tine: task {} did not finish", names.front()));
  if (unfinished > 1) {
    lines.push_back(fmt::format("tine: {} tasks did not finish: {}", unfinished, fmt::join(names, ", ")));
  }
  return fmt::format("{}", fmt::join(lines, "\n"));
}

std::string DescribeOutcome(const Manifest& manifest) {
  const RunRecord& record = manifest.record;
  const std::string text = fmt::format("tine: run {}: {}", ToString(manifest.id), ToString(record.status));
  if (!record.output_hash) return fmt::format("{}: {}", text, record.reason);
  return fmt::format("{}, {} step{} in {}, output hash {:.12}; {}", text, record.step_count,
                     record.step_count == 1 ? "" : "s", DescribeDuration(record.stats.wall_time),
                     record.output_hash->Hex(), DescribeSafety(manifest));
}

std::string DescribeDuration(std::chrono::duration<double> time) {
  if (time < 1min) return fmt::format("{:.{}f} s", time.count(), time < 1s ? 2 : time < 10s ? 1 : 0);
  const auto whole = std::chrono::round<std::chrono::seconds>(time);
  if (whole < 1h) return fmt::format("{} min {} s", whole / 1min, whole % 1min / 1s);
  return fmt::format("{} h {} min", whole / 1h, whole % 1h / 1min);
}

std::string Counted(std::size_t count, std::string_view noun) {
  return fmt::format("{} {}{}", count, noun, count == 1 ? "" : "s");
}

std::string WholeLetters(std::string text) {
  constexpr std::size_t kMostBytesInLetter = 4;
  for (std::size_t back = 1; back < kMostBytesInLetter && back <= text.size(); ++back) {
    const std::size_t ones = std::countl_one(static_cast<unsigned char>(text[text.size() - back]));
    if (ones == 1) continue;  // It is not the letter's first byte, which gives its length.
    if (ones > back && ones <= kMostBytesInLetter) text.resize(text.size() - back);
    break;
  }
  return text;
}

std::string OneLine(std::string text) {
  std::ranges::replace_if(text, [](unsigned char c) { return std::iscntrl(c) != 0; }, ' ');
  return text;
}

}  // namespace tine
