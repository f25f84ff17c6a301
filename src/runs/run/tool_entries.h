// How a task's exchanges with its tools lie in its chain. A test makes millions, which are much alike, so those that
// follow one another are compressed together as one entry.
#pragma once

#include "execute/tool/exchange.h"
#include "runs/run/task_log.h"

namespace tine {

class ToolEntryBuilder {
 public:
  void Add(ToolExchange exchange);
  bool empty() const { return exchanges_.empty(); }
  bool is_full() const;
  // Leaves it empty.
  Result<LogEntry> Take();

 private:
  std::vector<ToolExchange> exchanges_;
  std::size_t size_bytes_ = 0;
};

// At least as many as the entry's `size` says, or kAbort.
Result<std::vector<ToolExchange>> ExchangesIn(const LogEntry& entry);

// Has `use.source` repeat all the earlier calls to that tool, from the chains of `task` and its ancestors.
Result<> RepeatEarlierCalls(const TaskId& task, LogStore& store, const ToolUse& use);

}  // namespace tine
