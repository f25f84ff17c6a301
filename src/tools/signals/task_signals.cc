#include "tools/signals/task_signals.h"

#include <set>

#include "execute/dwarf/sequence.h"
#include "execute/dwarf/value_text.h"
#include "execute/rtl/ports.h"
#include "tools/signals/signal_names.h"

namespace tine {
namespace {

using enum ErrorKind;

constexpr std::uint64_t kMostPeekedBytes = 1024 * abi::kMiB;

Result<Bytes> ReadRange(abi::Address address, std::uint64_t size_bytes, const ReadMemory& memory) {
  if (size_bytes > kMostPeekedBytes) return Fail(kBadInput, "that is more than 1 GiB; name a part of it");
  Bytes bytes(size_bytes);
  TRY(memory(address, bytes));
  return bytes;
}

bool Lacks(const ChosenModel& model, std::string_view name) {
  const Result<Signal> signal = FindSignal(*model.model, name);
  return !signal && signal.error().kind == kNotFound;
}

// The innermost frame that is not a library's.
const StackFrame* OwnFrameOf(std::span<const StackFrame> frames) {
  const auto is_own = [](const StackFrame& frame) {
    return !frame.path.empty() && !frame.path.contains("/include/c++/") && !frame.path.contains("include/verilated") &&
           !frame.path.contains("/usr/include/");
  };
  const auto own = std::ranges::find_if(frames, is_own);
  return own == frames.end() ? nullptr : &*own;
}

// A DPI function stores within an evaluation, and an exported function of the RTL may store outside one.
bool IsStoredByRtl(const LastChange& change, const RtlModel& model) {
  const StackFrame* own = OwnFrameOf(change.store);
  if (own == nullptr) return change.is_in_evaluation;
  const auto is_of = [&, file = std::filesystem::path(own->path).filename().native()](const std::string& name) {
    // A bench may have a Vtb_driver.cpp. Verilator's own names have two underscores.
    return file.starts_with(name + "_") && (file.contains("__") || own->function.contains("__"));
  };
  return is_of(model.name) || std::ranges::any_of(model.placed, is_of, &PlacedBlock::model);
}

std::string DescribeStore(std::span<const StackFrame> frames) {
  if (frames.empty()) return "";
  const StackFrame* own = OwnFrameOf(frames);
  const StackFrame& frame = own == nullptr ? frames.front() : *own;
  if (frame.path.empty() || frame.line == 0) return frame.function;
  return fmt::format("{} at {}:{}", frame.function, std::filesystem::path(frame.path).filename().native(), frame.line);
}

// The history of some bytes is a place's only if its pointers led to them as they last changed.
Result<> CheckWasThere(TaskTimeline& timeline, const Places& places, std::string_view place, abi::Range bytes,
                       const LastChange& change) {
  for (const std::uint64_t evaluation :
       std::set{change.old_value ? change.first_evaluation - 1 : change.last_evaluation, change.last_evaluation}) {
    bool was_elsewhere = false;
    ReplayPlan plan = {.orders = {.until_evaluation = evaluation}};
    plan.on_halt = [&](const HaltedTask& task) -> Result<> {  // The last halt counts.
      const Result<Place> then = places.Find(place, task.memory);
      was_elsewhere = then && then->range.begin != bytes.begin;
      return {};
    };
    const std::uint64_t time = TRY(timeline.ReplayThrough(evaluation, plan)).time;
    if (was_elsewhere) {
      return Fail(kBadInput,
                  "at time {0} its pointers led {1} to other bytes; blame those pointers, or give --time {0}, or blame "
                  "{2:#x}:{3}",
                  time, place, bytes.begin, bytes.size());
    }
  }
  return {};
}

}  // namespace

Result<std::string> ReadSignal(const HaltedTask& task, const ChosenModel& model, const Signal& signal, bool is_raw) {
  const abi::Address address = TRY(task.AddressIn(*model.model, model.index, signal.offset));
  if (signal.variable->kind == RtlVariable::Kind::kString) {  // libstdc++'s starts with a pointer and a length.
    const Bytes text = TRY(ReadRange(TRY(ReadWord(address, task.memory)),
                                     TRY(ReadWord(address + sizeof address, task.memory)), task.memory));
    return is_raw ? std::string(AsText(text)) : '"' + Printable(AsText(text)) + '"';
  }
  const Bytes value = ValueOf(signal, signal.base == Signal::Base::kTrace
                                          ? ToBytes(task.trace_values.subspan(signal.offset, signal.size_bytes))
                                          : TRY(ReadRange(address, signal.size_bytes, task.memory)));
  return is_raw ? std::string(AsText(value)) : FormatSignal(signal, value);
}

TaskSignals::TaskSignals(TaskTimeline& timeline)
    : timeline_(timeline), design_(ReadDesign(timeline.program().elf())), places_(timeline.program().elf()) {}

std::vector<ChosenModel> TaskSignals::Models() const {
  std::vector<ChosenModel> models;
  for (std::size_t i = 0; design_ && i < std::min(design_->models.size(), abi::Simulation::kMostClasses); ++i)
    models.push_back({&design_->models[i], i});
  return models;
}

Result<ChosenModel> TaskSignals::Choose(const std::vector<ChosenModel>& models, std::string_view name,
                                        const When& when) {
  if (models.size() == 1) return models[0];
  // A block goes by its own module's name only where that can mean nothing else.
  std::vector<ChosenModel> outermost = models;
  if (std::erase_if(outermost, [](const ChosenModel& each) { return each.model->is_block; }) > 0 && !outermost.empty())
    return Choose(outermost, name, when);
  if (models.empty()) {
    if (!design_) return std::unexpected(design_.error());
    if (design_->models.empty())
      return Fail(kBadInput, "the program has no Verilated model that tine-c++ compiled, and so no signals");
    const auto likeliest = std::ranges::max(Models(), {}, [&](const ChosenModel& each) {
      return std::pair(!each.model->top.empty() && name.contains(each.model->top + "."), !each.model->lacking.empty());
    });
    return Fail(kBadInput, "{}{}{}", name, name.empty() ? "" : ": ", ExplainMissing(*likeliest.model, name));
  }
  abi::Simulation then;
  TRY(timeline_.Find(when, [&](const HaltedTask& task) -> Result<> {
    then = task.simulation;
    return {};
  }));
  std::vector<ChosenModel> evaluated = models;
  std::erase_if(evaluated, [&](const ChosenModel& each) { return then.instances[each.index].latest == 0; });
  if (evaluated.size() <= 1) return evaluated.empty() ? models[0] : evaluated[0];
  return Fail(
      kBadInput,
      "that could be in {} ({}) or in {} ({}); start the name or --scope with a top module, or give a C++ place",
      Printable(evaluated[0].model->name), Printable(evaluated[0].model->top), Printable(evaluated[1].model->name),
      Printable(evaluated[1].model->top));
}

Result<ChosenModel> TaskSignals::ModelWith(std::string_view scope, const When& when) {
  std::vector<ChosenModel> models = Models();
  std::erase_if(models, [&](const ChosenModel& each) {
    if (scope.empty()) return !each.model->lacking.empty();
    const SignalList list = ListSignals(*each.model, scope, 1);
    return list.signals.empty() && list.large_memories.empty();
  });
  return Choose(models, scope, when);
}

Result<std::optional<TaskSignals::InRtl>> TaskSignals::FindInRtl(std::string_view place, const When& when) {
  const auto zeros = [](abi::Address /*address*/, MutableByteView bytes) -> Result<> {
    std::ranges::fill(bytes, 0);
    return {};
  };
  // A library's variable, such as stdin, has no type, and hides no signal.
  const auto is_librarys = [&] {
    const Result<Place> variable = places_.Find(place.substr(0, place.find('[')), zeros);
    return variable && !variable->type;
  };
  const auto is_in_cxx = [&] {
    return place.starts_with("0x") || place.contains("->") || places_.Find(place, zeros) ||
           places_.Find(place.substr(0, place.find_first_of(".[+")), zeros);
  };
  if ((design_ && design_->models.empty()) || (!place.contains('.') && is_in_cxx() && !is_librarys()))
    return std::nullopt;
  const auto lacks_it = [&](const ChosenModel& each) { return Lacks(each, place); };
  if (std::ranges::all_of(Models(), lacks_it) && is_in_cxx()) return std::nullopt;
  return TRY(FindInModels(place, when));
}

Result<TaskSignals::InRtl> TaskSignals::FindInModels(std::string_view name, const When& when) {
  std::vector<ChosenModel> models = Models();
  std::erase_if(models, [&](const ChosenModel& each) { return Lacks(each, name); });
  const ChosenModel model = TRY(Choose(models, name, when));
  Result<Signal> signal = FindSignal(*model.model, name);
  if (const std::string why = model.model->unconfirmed.value_or(""); !signal && !why.empty() && name.contains('[')) {
    return Fail(kBadInput, "{}: {}; the program has no bounds, since at its link {}", name, signal.error().message,
                Printable(why));
  }
  if (!signal) return Fail(kBadInput, "{}: {}", name, signal.error().message);
  return InRtl{model, *std::move(signal)};
}

Result<TaskSignals::Value> TaskSignals::Peek(std::string_view place, const When& when, bool is_raw) {
  const std::optional<InRtl> rtl = TRY(FindInRtl(place, when));
  Value value;
  const auto look = [&](const HaltedTask& task) -> Result<> {
    if (rtl) {
      value.text = TRY(ReadSignal(task, rtl->model, rtl->signal, is_raw));
      return {};
    }
    const Place found = TRY(places_.Find(place, task.memory));
    value.text = is_raw ? std::string(AsText(TRY(ReadRange(found.range.begin, found.range.size(), task.memory))))
                        : TRY(FormatValue(found, task.memory));
    return {};
  };
  Watched watched = rtl ? Watched{rtl->model.model, rtl->model.index} : Watched();
  if (rtl) watched.Prepare(rtl->signal);
  value.moment = TRY(timeline_.Visit(when, watched, look));
  return value;
}

Result<TaskSignals::Blamed> TaskSignals::Blame(std::string_view place, const When& when) {
  const std::optional<InRtl> rtl = TRY(FindInRtl(place, when));
  if (rtl && rtl->signal.variable->kind == RtlVariable::Kind::kString)
    return Fail(kBadInput, "{}: a string cannot be watched", place);
  Result<Place> found = Place();
  bool has_pointers = false;
  if (!rtl) {
    found = places_.Find(place, [&](abi::Address /*address*/, MutableByteView /*bytes*/) -> Result<> {
      has_pointers = true;
      return Fail(kNotFound, "not yet");
    });
    const auto look = [&](const HaltedTask& task) -> Result<> {
      found = places_.Find(place, task.memory);
      return {};
    };
    if (has_pointers) TRY(timeline_.Visit(when, {}, look));
    if (TRY(found).type && (HasBuffer(*found->type) || HasBuffersWithin(*found->type))) {
      return Fail(kBadInput, "{} keeps elements elsewhere; name one of those", place);
    }
  }
  const Signal signal =
      rtl ? rtl->signal
          : Signal{.name = std::string(place), .offset = found->range.begin, .size_bytes = found->range.size()};
  const LastChange change = TRY(FindLastChange(timeline_, rtl ? rtl->model : ChosenModel(), signal, when));
  if (has_pointers) TRY(CheckWasThere(timeline_, places_, place, found->range, change));
  const auto format = [&](ByteView value) -> Result<std::string> {
    if (rtl) return FormatSignal(signal, value);
    return FormatValue(*found, ReaderOfCopy(signal.offset, value));
  };
  Blamed blamed = {
      .time = change.time, .new_value = TRY(format(change.new_value)), .code = DescribeStore(change.store)};
  if (change.old_value) blamed.old_value = TRY(format(*change.old_value));
  if (!rtl || !IsStoredByRtl(change, *rtl->model.model)) return blamed;
  const RtlModel& model = *rtl->model.model;
  blamed.assignments = AssignmentsTo(model, signal);
  if (model.declared.empty() && !model.unconfirmed.value_or("").empty())
    blamed.omissions.push_back("the lines of RTL are not known: " + Printable(*model.unconfirmed));
  if (blamed.assignments.contains(kInsideBlock))
    blamed.omissions.emplace_back("the lines inside a hierarchical block are not known");
  if (blamed.assignments.ends_with(" more"))
    blamed.omissions.emplace_back("an earlier Tine kept only 12 lines; build the program afresh, and rerun the test");
  return blamed;
}

}  // namespace tine
