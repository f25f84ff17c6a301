// What the names that a user gives mean in one task.
#pragma once

#include "tools/replay/omissions.h"
#include "tools/signals/last_change.h"

namespace tine {

// Its text, or else its bytes.
Result<std::string> ReadSignal(const HaltedTask& task, const ChosenModel& model, const Signal& signal, bool is_raw);

// Used by one thread. The timeline must outlive it.
class TaskSignals {
 public:
  explicit TaskSignals(TaskTimeline& timeline);

  std::vector<ChosenModel> Models() const;
  // Of the program's models that have something in `scope`, the one that the task has evaluated by then.
  Result<ChosenModel> ModelWith(std::string_view scope, const When& when);

  // A PLACE is an RTL name, or else one in C++. If it has no dot, C++ comes first.
  struct Value {
    TaskMoment moment;
    std::string text;  // Or its bytes.
  };
  Result<Value> Peek(std::string_view place, const When& when, bool is_raw);

  struct Blamed {
    std::uint64_t time = 0;
    std::optional<std::string> old_value;
    std::string new_value;
    std::string assignments;  // The RTL's lines, if it was the model's doing and they are known.
    std::string code;         // The function and line of the store, if that was seen.
    Omissions omissions;
  };
  Result<Blamed> Blame(std::string_view place, const When& when);

  struct InRtl {
    ChosenModel model;
    Signal signal;
  };
  Result<InRtl> FindInModels(std::string_view name, const When& when);

 private:
  // Nothing, if it is to be taken as C++.
  Result<std::optional<InRtl>> FindInRtl(std::string_view place, const When& when);
  Result<ChosenModel> Choose(const std::vector<ChosenModel>& models, std::string_view name, const When& when);

  TaskTimeline& timeline_;
  const Result<RtlDesign> design_;
  const Places places_;
};

}  // namespace tine
