#include "tools/signals/signal_names.h"

#include <fmt/format.h>

#include <cstring>
#include <numeric>
#include <ranges>
#include <set>
#include <unordered_set>

#include "execute/program/symbols.h"
#include "execute/rtl/generated_code.h"

namespace tine {
namespace {

using enum ErrorKind;
using Base = Signal::Base;
using Kind = RtlVariable::Kind;

std::string WholeName(const RtlModel& model, std::string_view text) {
  if (text == "TOP") return "";
  if (text.starts_with("TOP.") && model.top != "TOP") text.remove_prefix(4);
  std::string name(text);
  // Verilator's own name for the scope of a class's statics is "pkg::item__Vclpkg".
  if (const std::size_t colons = name.find("::");
      colons != name.npos &&
      std::ranges::none_of(model.held, [scope = text.substr(0, text.find('.', colons))](const RtlVariable& each) {
        return each.name.starts_with(scope) && each.name[scope.size()] == '.';
      }))
    name.replace(colons, 2, ".");
  return name.empty() || name.contains('.') || name == model.top ? name : model.top + "." + name;
}

Signal WordOf(const RtlVariable& variable, Base base, std::string name) {
  return {std::move(name), &variable, base, variable.offset, BytesForBits(variable.bits), 0, 0, variable.bits};
}

// The indices in `text`, if it is the variable's name but for those.
std::optional<std::vector<std::string_view>> IndicesFor(const RtlVariable& variable, std::string_view text) {
  std::vector<std::string_view> indices;
  std::size_t matched = 0;
  for (std::size_t i = 0; i <= variable.words.size(); ++i) {
    const std::size_t end = i < variable.words.size() ? variable.words[i].position : variable.name.size();
    if (!text.starts_with(std::string_view(variable.name).substr(matched, end - matched)) ||
        (end > matched && indices.size() < i))
      return std::nullopt;
    text.remove_prefix(end - std::exchange(matched, end));
    if (const auto index = TakeIndex(text)) indices.push_back(*index);
  }
  while (const auto index = TakeIndex(text)) indices.push_back(*index);
  return text.empty() ? std::optional(indices) : std::nullopt;
}

Result<> ChooseWord(Signal& signal, std::string_view index) {
  const RtlVariable::Dimension& dimension = signal.variable->words[signal.indices++];
  const bool is_position = index.starts_with('#');
  const std::optional<std::int64_t> number = DecimalOf(index.substr(is_position ? 1 : 0));
  if (!number) return Fail(kBadInput, "'{}' is no decimal number", index);
  if (!is_position && !dimension.low) {
    return Fail(kBadInput,
                "the memory's lowest index is not known; write [#N] for the Nth word from the lowest, which is [#0]");
  }
  const std::int64_t low = is_position ? 0 : *dimension.low;
  const std::uint64_t position = static_cast<std::uint64_t>(*number) - low;
  if (position >= dimension.count)
    return Fail(kBadInput, "its words are from {} to {}", low, static_cast<std::int64_t>(low + dimension.count - 1));
  signal.offset += position * dimension.stride_bytes;
  return {};
}

Result<> ChooseBits(Signal& signal, std::size_t dimension, std::string_view index) {
  if (dimension >= signal.variable->packed.size() || signal.bits % signal.variable->packed[dimension].count() != 0) {
    return Fail(kBadInput, "which bits [{}] means is not known; leave it out", index);
  }
  const RtlVariable::Bounds bounds = signal.variable->packed[dimension];
  const auto position = [&](std::string_view text) -> Result<std::uint32_t> {
    const std::optional<std::int64_t> number = DecimalOf(text);
    if (number >= std::min(bounds.left, bounds.right) && number <= std::max(bounds.left, bounds.right))
      return std::abs(*number - bounds.right);
    return Fail(kBadInput, "'{}' is no decimal number within its [{}:{}]", text, bounds.left, bounds.right);
  };
  const std::uint32_t high = TRY(position(index.substr(0, index.find(':'))));
  const std::uint32_t low = TRY(position(index.substr(index.find(':') + 1)));
  if (high < low) return Fail(kBadInput, "[{}] runs the other way than its [{}:{}]", index, bounds.left, bounds.right);
  const std::uint32_t each = signal.bits / bounds.count();
  signal.first_bit += low * each;
  signal.bits = (high - low + 1) * each;
  return {};
}

// Extends it over the dimensions that have no index.
Result<Signal> WithAllWords(Signal signal) {
  for (const RtlVariable::Dimension& dimension :
       std::span(signal.variable->words).subspan(signal.indices) | std::views::reverse) {
    if (dimension.stride_bytes != signal.size_bytes) return Fail(kBadInput, "name one of its words");
    signal.size_bytes *= dimension.count;
  }
  return signal;
}

Result<Signal> Choose(Signal signal, std::span<const std::string_view> indices) {
  if (signal.variable->is_forced)
    return Fail(kBadInput, "it can be forced, and only tracing then works out its value; verilate with --trace");
  if (signal.variable->kind == Kind::kOther)
    return Fail(kBadInput, "it is a queue, an object, an event or the like; use `tine debug`");
  for (std::size_t i = 0; i < indices.size(); ++i) {
    if (i > 0 && indices[i - 1].contains(':')) return Fail(kBadInput, "nothing can follow [{}]", indices[i - 1]);
    TRY(i < signal.variable->words.size() ? ChooseWord(signal, indices[i])
                                          : ChooseBits(signal, i - signal.indices, indices[i]));
  }
  return WithAllWords(std::move(signal));
}

Result<Signal> FindAmong(const std::vector<RtlVariable>& variables, Base base, const std::string& name) {
  for (const RtlVariable& variable : variables) {
    if (const auto indices = IndicesFor(variable, name)) return Choose(WordOf(variable, base, name), *indices);
  }
  return Fail(kNotFound, "no such signal");
}

std::string_view LastPartOf(std::string_view name) {
  name.remove_prefix(name.rfind('.') + 1);
  return name.substr(0, name.find('['));
}

std::size_t EditDistance(std::string_view one, std::string_view other) {
  const auto [one_differs, other_differs] = std::ranges::mismatch(one, other);
  one = {one_differs, one.end()};
  other = {other_differs, other.end()};
  std::vector<std::size_t> row(other.size() + 1);
  std::iota(row.begin(), row.end(), 0);
  for (const char each : one) {
    std::size_t diagonal = row[0]++;
    for (std::size_t i = 1; i < row.size(); ++i) {
      diagonal =
          std::exchange(row[i], std::min({row[i] + 1, row[i - 1] + 1, diagonal + (each == other[i - 1] ? 0 : 1)}));
    }
  }
  return row.back();
}

std::string_view WithoutIndices(std::string_view name) { return {name.begin(), LastPartOf(name).end()}; }

bool IsWithin(std::string_view name, std::string_view scope) {
  return scope.empty() ||
         (name.starts_with(scope) && (name == scope || std::string_view(".[#").contains(name[scope.size()])));
}

// Whether it has "cache[0].data", say, for the `member` "cache.data" of the `array` "cache".
bool TracesMember(const RtlTrace& trace, std::string_view array, std::string_view member) {
  return std::ranges::any_of(trace.signals, [&](const RtlVariable& signal) {
    if (!signal.name.starts_with(array)) return false;
    std::string name(array);
    for (std::string_view rest = std::string_view(signal.name).substr(array.size()); !rest.empty();) {
      if (!TakeIndex(rest)) name += std::exchange(rest, rest.substr(1))[0];
    }
    return IsWithin(name, member);
  });
}

void AddWords(const Signal& signal, std::size_t added_characters, std::vector<Signal>& words) {
  if (signal.indices == signal.variable->words.size()) return words.push_back(signal);
  const RtlVariable::Dimension& dimension = signal.variable->words[signal.indices];
  for (std::uint64_t i = 0; i < dimension.count; ++i) {
    const std::string index =
        dimension.low ? fmt::format("[{}]", static_cast<std::int64_t>(*dimension.low + i)) : fmt::format("[#{}]", i);
    Signal word = signal;
    word.name.insert(dimension.position + added_characters, index);
    word.offset += i * dimension.stride_bytes;
    ++word.indices;
    AddWords(word, added_characters + index.size(), words);
  }
}

Result<Signal> FindKept(const RtlModel& model, const std::string& name) {
  if (Result<Signal> whole = FindAmong(model.assembled, Base::kTrace, name); whole || whole.error().kind != kNotFound) {
    if (whole) whole->is_assembled = true;
    return whole;
  }
  Result<Signal> held = FindAmong(model.held, Base::kRoot, name);
  if (held) return held;
  Result<Signal> traced = FindAmong(model.trace.signals, Base::kTrace, name);
  return traced || held.error().kind == kNotFound ? traced : held;
}

std::span<const RtlOutput> OutputsOf(const RtlModel& model) {
  return model.outputs ? *model.outputs : std::span<const RtlOutput>();
}

void AddOutputs(const RtlModel& model, const std::string& scope, std::uint64_t most_words, SignalList& list) {
  std::map<std::string_view, std::string_view> shortest_names;  // By the name that is kept.
  for (const auto& [name, kept_as] : OutputsOf(model)) {
    if (scope.empty() || !IsWithin(name, scope) || IsWithin(kept_as, scope)) continue;
    if (kept_as.empty()) {
      if (name.rfind('.') == scope.size()) list.lost_outputs.push_back(name);
      continue;
    }
    std::string_view& shortest = shortest_names.emplace(kept_as, name).first->second;
    if (std::ranges::count(name, '.') < std::ranges::count(shortest, '.')) shortest = name;
  }
  for (const auto& [kept_as, name] : shortest_names) {
    Result<Signal> signal = FindKept(model, std::string(kept_as));
    if (!signal || signal->variable->kind > Kind::kReal ||
        signal->size_bytes / BytesForBits(signal->variable->bits) > most_words) {
      list.lost_outputs.emplace_back(name);
      continue;
    }
    signal->name = name;
    signal->size_bytes = BytesForBits(signal->variable->bits);
    AddWords(*signal, name.size() - signal->variable->name.size(), list.signals);
  }
}

}  // namespace

Result<Signal> FindSignal(const RtlModel& model, std::string_view text) {
  const std::string name = WholeName(model, text);
  Result<Signal> signal = FindKept(model, name);
  for (const auto& [port, kept_as] : OutputsOf(model)) {
    if (signal || signal.error().kind != kNotFound) break;
    if (kept_as.empty() || !IsWithin(name, port)) continue;
    signal = FindKept(model, kept_as + name.substr(port.size()));
    if (signal) signal->name = name;
  }
  return signal;
}

std::string ExplainMissing(const RtlModel& model, std::string_view text) {
  constexpr std::size_t kSuggestions = 4;
  if (!model.lacking.empty()) return Printable(model.lacking);
  const std::string whole = WholeName(model, text);
  const std::string_view last_part = LastPartOf(whole);
  std::set<std::pair<std::size_t, std::string>> nearest;
  const std::string ending = fmt::format(".{}", WithoutIndices(text));
  std::set<std::string> full_names;
  bool is_scope = false, has_scope = false;
  for (const auto* variables : {&model.held, &model.assembled, &model.trace.signals}) {
    for (const RtlVariable& variable : *variables) {
      const bool is_inside = IsWithin(variable.name, whole);
      is_scope |= is_inside;
      has_scope |= IsWithin(variable.name, std::string_view(whole).substr(0, whole.find('.')));
      const std::string_view name = is_inside ? variable.name : WithoutIndices(variable.name);
      if (name.ends_with(ending)) full_names.insert(Printable(name));
      nearest.emplace(
          is_inside ? 0 : EditDistance(name, WithoutIndices(whole)) + 2 * EditDistance(LastPartOf(name), last_part),
          Printable(name));
      if (nearest.size() > kSuggestions) nearest.erase(std::prev(nearest.end()));
    }
  }
  const std::string names = fmt::format("{}", fmt::join(nearest | std::views::values, ", "));
  if (is_scope) return "name one of its parts, such as " + names;
  if (!full_names.empty())
    return fmt::format("give its full name, such as {}",
                       fmt::join(std::vector(full_names.begin(),
                                             std::ranges::next(full_names.begin(), kSuggestions, full_names.end())),
                                 ", "));
  if (model.has_unread_trace) return fmt::format("it is not among the model's registers, and {}", kUnreadTrace);
  const bool may_be_gone = has_scope && std::ranges::binary_search(model.declared, last_part);
  return fmt::format("the model has no such signal; the nearest are {}{}", names,
                     may_be_gone
                         ? fmt::format("; the RTL does declare a '{}', so Verilator may have optimised it away: {}mark "
                                       "it /*verilator public_flat_rd*/",
                                       last_part, model.trace.signals.empty() ? "verilate with --trace, or " : "")
                         : "");
}

std::string AssignmentsTo(const RtlModel& model, const Signal& signal) {
  std::string lines = model.assignments[signal.variable->assignments];
  // An earlier link gave an input none. Of the names that tracing has for its net, the first in order drives the rest.
  const Result<Signal> traced = FindAmong(model.trace.signals, Base::kTrace, signal.name);
  if (traced && lines.empty() && !model.outputs) {
    const RtlVariable* driver = traced->variable;
    for (const RtlVariable& other : model.trace.signals) {
      if (other.offset == traced->offset && other.drive_rank != 0 && other.drive_rank < driver->drive_rank)
        driver = &other;
    }
    lines = model.assignments[driver->assignments];
  }
  std::ranges::replace_if(lines, [](char each) { return each < ' ' || each > '~'; }, '?');
  return lines;
}

SignalList ListSignals(const RtlModel& model, std::string_view scope, std::uint64_t most_words) {
  std::string whole = WholeName(model, scope);
  if (std::ranges::any_of(model.held, [&](const RtlVariable& each) { return IsWithin(each.name, scope); }))
    whole = scope;  // A package.
  SignalList list;
  std::unordered_set<std::string_view> traced;  // With each part that a name starts with.
  for (const RtlVariable& variable : model.trace.signals) {
    for (std::size_t end = 0; end != std::string::npos;) {
      end = variable.name.find_first_of(".[", end + 1);
      traced.insert(std::string_view(variable.name).substr(0, end));
    }
    if (IsWithin(variable.name, whole)) list.signals.push_back(WordOf(variable, Base::kTrace, variable.name));
  }
  for (const RtlVariable& variable : model.assembled) {
    if (traced.insert(variable.name).second && IsWithin(variable.name, whole))
      list.signals.emplace_back(WordOf(variable, Base::kTrace, variable.name)).is_assembled = true;
  }
  for (const RtlVariable& variable : model.held) {
    const std::string_view outermost =
        std::string_view(variable.name).substr(0, variable.words.empty() ? SIZE_MAX : variable.words[0].position);
    if (!IsWithin(variable.name, whole)) continue;
    if (traced.contains(outermost.substr(0, outermost.find('#'))) &&
        (outermost == variable.name || TracesMember(model.trace, outermost, variable.name)))
      continue;
    const Signal signal = WordOf(variable, Base::kRoot, variable.name);
    if (variable.kind > Kind::kReal) {
      if (!variable.is_event) list.unwatchable.push_back(signal);
      continue;
    }
    double words = 1;
    for (const RtlVariable::Dimension& dimension : variable.words) words *= static_cast<double>(dimension.count);
    if (words <= static_cast<double>(variable.name == whole ? kMostWordsOfScope : most_words)) {
      AddWords(signal, 0, list.signals);
    } else {
      list.large_memories.push_back(WithAllWords(signal).value_or(signal));
    }
  }
  AddOutputs(model, whole, most_words, list);
  if (const Result<Signal> one = FindSignal(model, scope); one && list.signals.empty() && list.large_memories.empty()) {
    if (one->variable->kind <= Kind::kReal && !one->is_part_of_word() && one->size_bytes <= kMostWordsOfScope) {
      AddWords(*one, one->name.size() - one->variable->name.size(), list.signals);
    }
  }
  std::ranges::sort(list.signals, [](const Signal& one, const Signal& other) {
    return strverscmp(one.name.c_str(), other.name.c_str()) < 0;
  });
  return list;
}

}  // namespace tine
