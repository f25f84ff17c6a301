#include "tools/debug/signal_commands.h"

#include <charconv>

#include "tools/signals/condition.h"

namespace tine {

Result<DebugMoment> DebugMoment::Of(TaskTimeline& timeline, const TaskId& task, const Match& moment) {
  const auto [evaluation, time] = moment.evaluation;
  if (moment.is_at_end) {
    PastTask& own = timeline.task_of({.task = task});
    return DebugMoment{.task = &own,
                       .start = own.starts().back(),
                       .target = {.task = task, .at_end = true},
                       .description = fmt::format("task {}, where it ends, at time {}", task.ToString(), time)};
  }
  const TaskStretch stretch = TRY(timeline.StretchesThrough(evaluation)).back();
  const TaskId id = task.AncestorAt(task.depth() - stretch.generation);
  return DebugMoment{.task = &timeline.task_of({.task = id}),
                     .start = stretch.start,
                     .target = {.task = id, .after_evaluation = evaluation},
                     .description = fmt::format("task {}, after its evaluation at time {}", id.ToString(), time)};
}

SignalCommands::SignalCommands(TaskTimeline& timeline, TaskId task, bool counts_evaluations)
    : timeline_(timeline), task_(std::move(task)), counts_evaluations_(counts_evaluations) {}

Result<Halt> SignalCommands::Locate(Debuggee& debuggee) const {
  Halt halt;
  const auto look = [&halt](const Halt& task) -> Result<> {
    halt = task;
    return {};
  };
  // Before its first evaluation, the program may not be ready to be asked.
  TRY(debuggee.Sample({}, /*asks_time=*/false, look));
  if (halt.simulation.evaluations > 0 && !counts_evaluations_) TRY(debuggee.Sample({}, /*asks_time=*/true, look));
  return halt;
}

Result<std::string> SignalCommands::TellTime(Debuggee& debuggee) const {
  const Halt now = TRY(Locate(debuggee));
  if (now.simulation.evaluations == 0) return "the task has evaluated nothing yet";
  return fmt::format("time {}, {} evaluation {}", now.time, now.simulation.is_evaluating != 0 ? "within" : "after",
                     now.simulation.evaluations);
}

Result<TaskSignals::InRtl> SignalCommands::Find(std::string_view name) {
  if (name.empty()) return Fail(ErrorKind::kBadInput, "give a signal's name, as in tb.cpu.pc");
  if (!signals_) signals_.emplace(timeline_);
  return signals_->FindInModels(name, {});
}

Result<std::string> SignalCommands::Peek(Debuggee& debuggee, std::string_view name) {
  const auto [model, signal] = TRY(Find(name));
  Watched watched = {.model = model.model, .model_index = model.index};
  watched.Prepare(signal);
  std::string text;
  TRY(debuggee.Sample(watched, /*asks_time=*/false, [&](const HaltedTask& task) -> Result<> {
    text = TRY(ReadSignal(task, model, signal, /*is_raw=*/false));
    return {};
  }));
  return text;
}

Result<std::string> SignalCommands::TellPlace(Debuggee& debuggee, std::string_view name) {
  const auto [model, signal] = TRY(Find(name));
  if (signal.is_assembled)
    return Fail(ErrorKind::kBadInput, "{} is forced or split, so no one place has it; use `tine until`", name);
  if (signal.base == Signal::Base::kTrace) {
    return Fail(ErrorKind::kBadInput, "only tracing works {} out, so nothing stores it; use `tine until`", name);
  }
  if (signal.variable->kind == RtlVariable::Kind::kString)
    return Fail(ErrorKind::kBadInput, "{}: a string cannot be watched", name);
  abi::Address address = 0;
  TRY(debuggee.Sample({}, /*asks_time=*/false, [&](const HaltedTask& task) -> Result<> {
    address = TRY(task.AddressIn(*model.model, model.index, signal.offset));
    return {};
  }));
  return fmt::format("{:#x} {}", address, signal.size_bytes);
}

Result<DebugMoment> SignalCommands::FindTime(std::string_view text, const std::stop_token& stop) {
  When when;
  if (text != "end") {
    const auto [end, error] = std::from_chars(text.begin(), text.end(), when.time.emplace());
    if (error != std::errc() || end != text.end()) {
      return Fail(ErrorKind::kBadInput, "{} is not a time: give a whole number of the simulator's steps, or `end`",
                  text);
    }
  }
  const TaskMoment moment = TRY(timeline_.Find(when, nullptr, stop));
  return DebugMoment::Of(timeline_, task_, Match::At(moment));
}

Result<Watched> SignalCommands::Compile(std::string_view condition) {
  Watched watched;
  watched.condition = TRY(CompileCondition(condition, [&](std::string_view name) -> Result<Signal> {
    const auto [model, signal] = TRY(Find(name));
    if (watched.model != nullptr && watched.model != model.model) {
      return Fail(ErrorKind::kBadInput, "{} is in another model than the condition's first signal", name);
    }
    watched.model = model.model;
    watched.model_index = model.index;
    watched.Prepare(signal);
    return signal;
  }));
  if (watched.model == nullptr) return Fail(ErrorKind::kBadInput, "the condition names no signal");
  return watched;
}

Result<DebugMoment> SignalCommands::FindCondition(Debuggee& debuggee, std::string_view text, bool is_forward,
                                                  const std::stop_token& stop) {
  const Watched watched = TRY(Compile(text));
  const Halt now = TRY(Locate(debuggee));
  if (const std::size_t generation = task_.depth() - debuggee.task().id().depth();
      generation > 0 && now.evaluations_ended() >= TRY(timeline_.FirstEvaluationOf({.generation = generation - 1}))) {
    return Fail(ErrorKind::kBadInput,
                "task {} has run on since it forked task {}; first go to a time, with `tine time`",
                debuggee.task().id().ToString(), task_.ToString());
  }
  const probe::Evaluation from = {.number = is_forward ? now.evaluations_ended() : now.simulation.evaluations,
                                  .time = now.time};
  if (!is_forward && now.simulation.is_evaluating == 0) {  // The latest evaluation counts if the time has moved on.
    const std::optional<Match> latest = TRY(FindLastMatch(timeline_, watched, {from.number + 1, from.time}, stop));
    if (!latest) return Fail(ErrorKind::kNotFound, "that is true at no earlier time");
    if (latest->evaluation.time != now.time) return DebugMoment::Of(timeline_, task_, *latest);
  }
  const std::optional<Match> match = TRY((is_forward ? FindNextMatch : FindLastMatch)(timeline_, watched, from, stop));
  if (!match) return Fail(ErrorKind::kNotFound, "that is true at no {} time", is_forward ? "later" : "earlier");
  return DebugMoment::Of(timeline_, task_, *match);
}

}  // namespace tine
