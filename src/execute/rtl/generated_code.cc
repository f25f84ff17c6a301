#include "execute/rtl/generated_code.h"

#include <re2/re2.h>

#include <charconv>

namespace tine {
namespace {

bool Take(std::string_view& text, std::string_view prefix) {
  if (!text.starts_with(prefix)) return false;
  text.remove_prefix(prefix.size());
  return true;
}

std::string_view NameAtStartOf(std::string_view text) {
  const auto is_in_name = [](unsigned char each) { return std::isalnum(each) != 0 || each == '_'; };
  return {text.begin(), std::ranges::find_if_not(text, is_in_name)};
}

constexpr std::string_view kStatic = "__Vstatic__";  // Between a function or task and its static variable.

// The second part starts with the first "__V" that Verilator added, or is empty.
std::pair<std::string_view, std::string_view> SplitAtOwnPart(std::string_view member) {
  std::string_view rest = member;
  while (!rest.empty() && !rest.starts_with("__V")) {
    const auto take = [&](std::string_view mark) { return Take(rest, mark); };
    if (std::ranges::none_of(std::array{"__PVT__", "__SYM__", "__DOT__", "__BRA__", "__KET__"}, take))
      rest.remove_prefix(1);
  }
  return {member.substr(0, member.size() - rest.size()), rest};
}

bool TakePortMark(std::string_view& text) { return Take(text, "__Vcellout__") || Take(text, "__Vcellinp__"); }

// A register in an inlined module is often kept only as INSTANCE__PORT.
std::optional<std::string> NameOfPort(std::string_view text) {
  static const RE2 kPlain(
      R"(((?:\w+__DOT__)?(?:[[:alnum:]]+_)*[[:alnum:]]+(?:__BRA__\d+__KET__)*)__([[:alpha:]](?:_?[[:alnum:]])*_?))");
  std::string instance, port;
  return RE2::FullMatch(text, kPlain, &instance, &port) ? RtlNameOf(instance + "__DOT__" + port) : std::nullopt;
}

}  // namespace

void ForEachLine(std::string_view text, const std::function<void(std::string_view)>& visit) {
  while (!text.empty()) {
    const std::string_view line = text.substr(0, text.find('\n'));
    visit(line);
    text.remove_prefix(std::min(text.size(), line.size() + 1));
  }
}

std::optional<std::string_view> TakeIndex(std::string_view& text) {
  const std::size_t end = text.find(']');
  if (!text.starts_with('[') || end == text.npos) return std::nullopt;
  return std::exchange(text, text.substr(end + 1)).substr(1, end - 1);
}

std::optional<std::int64_t> DecimalOf(std::string_view text) {
  std::int64_t number = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), number);
  return error == std::errc() && end == text.end() ? std::optional(number) : std::nullopt;
}

void GeneratedCode::AddHeader(std::string_view text) {
  static const RE2 kRecord(R"(^(?:class|struct|union) (?:alignas\(\w+\) )?(\w+).*\{)");
  static const RE2 kVariable(R"(/\*(-?\d+):(-?\d+)\*/.* (\w+)(?:\[\d+\])*;)");
  static const RE2 kPort(R"(VL_(?:IN|OUT|INOUT)\w*\(\(?(\w+)[^,]*,(-?\d+),(-?\d+))");
  std::string owner, member;
  ForEachLine(text, [&](std::string_view line) {
    RtlVariable::Bounds bits;
    if (RE2::PartialMatch(line, kRecord, &owner)) return;
    if (RE2::PartialMatch(line, kVariable, &bits.left, &bits.right, &member) ||
        RE2::PartialMatch(line, kPort, &member, &bits.left, &bits.right)) {
      bits_[{owner, member}] = bits;
    }
  });
}

void GeneratedCode::AddSource(std::string text) {
  static const RE2 kGroup(R"((?:vlInst|__VprimaryPorts|__Vnontrivs)\.)", RE2::Latin1);
  // A public variable may be written only from outside.
  static const RE2 kPublic(R"(offsetof\(\w+, (\w+)\))");
  static const RE2 kDefinition(R"(^[^(]*?([\w:~]+)\()");
  std::string name;
  Function* function = nullptr;
  RE2::GlobalReplace(&text, kGroup, "");
  ForEachLine(text, [&](std::string_view line) {
    if (std::string member; line.contains("offsetof(") && RE2::PartialMatch(line, kPublic, &member))
      public_.insert(member);
    if (!NameAtStartOf(line).empty()) {
      if (line.ends_with(';') || !RE2::PartialMatch(line, kDefinition, &name)) return;
      function = name.contains("ctor_var_reset") ? nullptr : &functions_[name];
      if (name.contains("___024root_")) calls_.emplace(name, "TOP");
    } else if (function != nullptr) {
      NoteUses(line, *function);
      if (name.contains("__Syms")) NoteSetting(line);
      if (name.contains("__trace_init") || name.contains("__trace_register")) trace_.AddLine(name, line);
    }
  });
}

void GeneratedCode::NoteUses(std::string_view line, Function& function) {
  while (!line.empty()) {
    const bool follows_pointer = Take(line, "->");
    const std::string_view name = NameAtStartOf(line);
    if (name.empty()) {
      if (!follows_pointer) line.remove_prefix(1);
      continue;
    }
    line.remove_prefix(name.size());
    if ((name == "vlSelf" && Take(line, "->")) || (name == "vlSelfRef" && Take(line, "."))) {
      function.members.emplace(NameAtStartOf(line));
    } else if (name == "TOP" || name.starts_with("TOP__")) {
      if (Take(line, ".")) used_[std::string(name)].emplace(NameAtStartOf(line));
    } else if (follows_pointer) {
      used_through_pointers_.emplace(name);
    } else if (line.starts_with("(vlSelf)") || line.starts_with("(vlSelf,")) {
      function.callees.emplace(name);
    } else if (Take(line, "((&vlSymsp->")) {
      calls_.emplace(name, NameAtStartOf(line));
    }
  }
}

void GeneratedCode::NoteSetting(std::string_view line) {
  static const RE2 kInstance(R"re(^[ ,]*(TOP__\w+)(?:\.ctor\(|[{(])this, [^"]*"(.*)")re");
  static const RE2 kPrecision(R"(->timeprecision\((-?\d+)\))");
  // From 5.054, an instance's path follows the name of one of the top modules, or of the model.
  static const RE2 kTop(R"re(__Vm_topNames\[(\d+)\] = [^"]*"(.*)")re");
  static const RE2 kInTop(R"re(CONSTRUCT\(vlSymsp->(TOP__\w+), [^"]*__Vm_topNames\[(\d+)\][^"]*(?:"(.*)")?)re");
  std::string name, top, path;
  std::int32_t exponent = 0;
  if (RE2::PartialMatch(line, kInstance, &name, &path) || RE2::PartialMatch(line, kInTop, &name, &top, &path))
    paths_[name] = {top, path};
  if (RE2::PartialMatch(line, kTop, &top, &name)) tops_[top] = name;
  if (RE2::PartialMatch(line, kPrecision, &exponent)) time_exponent_ = exponent;
}

void GeneratedCode::Finish() {
  std::vector<std::pair<std::string, std::string>> left(calls_.begin(), calls_.end());
  while (!left.empty()) {
    const auto [name, instance] = std::move(left.back());
    left.pop_back();
    const Function& function = functions_[name];
    used_[instance].insert(function.members.begin(), function.members.end());
    for (const std::string& callee : function.callees) {
      if (calls_.emplace(callee, instance).second) left.emplace_back(callee, instance);
    }
  }
  functions_.clear();
}

std::optional<RtlVariable::Bounds> GeneratedCode::BitsOf(std::string_view owner, std::string_view member) const {
  const auto found = bits_.find({std::string(owner), std::string(member)});
  return found == bits_.end() ? std::nullopt : std::optional(found->second);
}

bool GeneratedCode::Uses(const std::string& instance, const std::string& member) const {
  return (used_.contains(instance) && used_.at(instance).contains(member)) || public_.contains(member);
}

std::optional<std::string> GeneratedCode::PathOf(const std::string& instance) const {
  if (!paths_.contains(instance)) return std::nullopt;
  const auto& [top, path] = paths_.at(instance);
  return tops_.contains(top) ? tops_.at(top) + (path.empty() ? "" : ".") + path : path;
}

std::optional<std::string_view> ForcedMemberOf(std::string_view member) {
  const std::size_t end = member.find("__Vforce");
  if (end == 0 || end == std::string_view::npos) return std::nullopt;
  return member.substr(0, end);
}

std::string NameOfPiece(std::string name) {
  static const RE2 kBits(R"(\[([-\d:]+)\]$)");
  RE2::Replace(&name, kBits, R"(#\1)");
  return name;
}

std::optional<std::string> RtlNameOf(std::string_view member) {
  const auto [scope, own] = SplitAtOwnPart(member);
  if (own.empty()) return Unescaped(scope);
  std::string_view rest = own;
  const std::optional<std::string> name = TakePortMark(rest) ? NameOfPort(rest) : std::nullopt;
  if (name) return Unescaped(scope) + *name;
  if (!own.starts_with(kStatic)) return std::nullopt;
  return RtlNameOf(std::string(scope).append("__DOT__").append(own.substr(kStatic.size())));
}

std::vector<std::string> PossibleNamesOf(std::string_view member) {
  auto [scope, port] = SplitAtOwnPart(member);
  if (!TakePortMark(port)) return {};
  std::vector<std::string> names;
  for (std::size_t end = 0; (end = port.find("__", end + 1)) != std::string_view::npos;) {
    names.push_back(Unescaped(scope) + Unescaped(port.substr(0, end)) + "." + Unescaped(port.substr(end + 2)));
    if (port.substr(end + 2).starts_with("__pinNumber")) return {names.back()};
  }
  names.push_back(Unescaped(scope) + Unescaped(port));
  return names;
}

bool IsScratch(std::string_view member) {
  static const RE2 kScratch(
      "__V(?:$|m_|act|nba|ico|stl|inact|obs|react|pre|trig|dyn|Dyn|dly|dfg|Dfg|func|task|fork|force|sampled|intra|"
      "temp|tmp|Tmp|Expr|deep|assignW|concswap|lvbound|lem|table|enum|dimtab|case|Case|incr|ilp|inline|inside|Inside|"
      "repeat|foreach|xrand|togcov|coverage|monitor|strobe|dpi|mtask|thread|splitVar|cvt|randcase|triunconn|"
      "traceActivity|decomp|bitblast|i$|clocking|clpkg$)");
  return RE2::PartialMatch(SplitAtOwnPart(member).second, kScratch);
}

std::string Unescaped(std::string_view member) {
  std::string name;
  while (!member.empty()) {
    std::uint8_t code = 0;
    if (Take(member, "__PVT__") || Take(member, "__SYM__")) continue;
    if (Take(member, "__DOT__")) {
      name += '.';
    } else if (Take(member, "__BRA__")) {
      name += '[';
    } else if (Take(member, "__KET__")) {
      name += ']';
    } else if (member.starts_with("__0") && member.size() >= 5 &&
               std::from_chars(member.begin() + 3, member.begin() + 5, code, 16).ptr == member.begin() + 5) {
      name += static_cast<char>(code);
      member.remove_prefix(5);
    } else {
      name += member[0];
      member.remove_prefix(1);
    }
  }
  return name;
}

}  // namespace tine
