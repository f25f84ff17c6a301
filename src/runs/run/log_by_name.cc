#include "runs/run/log_by_name.h"

#include <unordered_map>

#include "runs/run/input_log.h"

namespace tine {

Result<FileRef> MatchLogByName(const FileRef& log, const TestList& earlier, const TestList& list, BlobSource& source,
                               BlobSink& sink) {
  std::unordered_map<std::string_view, std::uint32_t> numbers;
  for (const ListedTest& test : list.tests) numbers.emplace(test.name, numbers.size());

  InputLog chains = TRY(InputLog::Load(source, log));
  chains.Rename([&](const TaskId& task) -> std::optional<TaskId> {
    if (task.empty() || task.is_root()) return task;
    const std::uint32_t was = task.AncestorAt(1).number();
    const auto now = was < earlier.tests.size() ? numbers.find(earlier.tests[was].name) : numbers.end();
    if (now == numbers.end()) return std::nullopt;
    TaskId renamed = TaskId::Root().Child(now->second);
    for (std::size_t depth = 2; depth <= task.depth(); ++depth)
      renamed = renamed.Child(task.AncestorAt(depth).number());
    return renamed;
  });
  return chains.Save(sink);
}

}  // namespace tine
