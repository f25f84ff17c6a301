#include "execute/rtl/trace_declarations.h"

#include <re2/re2.h>

#include "execute/rtl/generated_code.h"

namespace tine {
namespace {

constexpr std::uint64_t kBytesPerCode = 4;

// Of a sum of products, such as "c+7+i*2" or "(31 - i)".
std::optional<std::int64_t> ValueOf(std::string text, std::int64_t c, std::int64_t i) {
  static const RE2 kTerm(R"(([-+]?)(\w+)(?:\*(\d+))?)");
  std::erase_if(text, [](char each) { return each == ' ' || each == '(' || each == ')'; });
  re2::StringPiece rest = text;
  std::int64_t sum = 0;
  for (std::string sign, first, factor; RE2::Consume(&rest, kTerm, &sign, &first, &factor);) {
    const std::optional<std::int64_t> value = first == "c" ? c : first == "i" ? i : DecimalOf(first);
    if (!value) return std::nullopt;
    sum += (sign == "-" ? -1 : 1) * *value * DecimalOf(factor).value_or(1);
  }
  return rest.empty() ? std::optional(sum) : std::nullopt;
}

}  // namespace

struct TraceDeclarations::Walk {
  // `c` is the first code.
  bool Call(const std::string& function, std::int64_t c) {
    static const RE2 kLoop(R"(for \(int i = 0; i < (\d+);)");
    if (!bodies.contains(function)) return false;
    const std::vector<std::string>& lines = bodies.at(function);
    for (auto line = lines.begin(); line != lines.end(); ++line) {
      std::int64_t turns = 1;
      if (RE2::PartialMatch(*line, kLoop, &turns)) {
        if (lines.end() - line < 3 || !line[2].ends_with('}')) return false;
        ++line;
      }
      for (std::int64_t i = 0; i < turns; ++i) {
        if (line->contains("tracep") && !Obey(*line, c, i)) return false;
      }
    }
    return true;
  }

  bool Obey(const std::string& line, std::int64_t c, std::int64_t i) {
    static const RE2 kDeclare(
        R"re((?i)(?:->decl|_DECL_)(bit|bus|quad|array|wide|double|event)\w*\((?:tracep,)?([^,]+),[^"]*"(.*)",(.*)\);)re");
    // Older Verilators end a scope's name with a space, perhaps after a byte for its kind.
    static const RE2 kPushName(R"re(pushNamePrefix\("(.*?)(?:\\\d\d\d)?( ?)"\))re");
    static const RE2 kPush(R"re((?:pushPrefix\(|PUSH_PREFIX\(tracep, )"(.*)", VerilatedTracePrefixType::(\w+))re");
    static const RE2 kPop(R"((?:popNamePrefix|popPrefix|POP_PREFIX)\((\d*))");
    static const RE2 kCall(R"re(^ *(\w+)\([^"]*tracep(?:, "(.*)", \w+, ([^,]+),.*)?\);)re");
    static const RE2 kPassOn(R"(^ *(\w+)\(vlSelf, tracep, name, fidx, ([^,]+),)");
    static const RE2 kPushGiven(R"(PUSH_PREFIX\(tracep, name, VerilatedTracePrefixType::(\w+))");
    if (line.contains("tracep->declDTypeEnum(")) return true;  // It only names values.
    if (line.contains("tracep->initLib(")) return true;        // A hierarchical block declares its own.
    std::string kind, code, name, rest;
    if (RE2::PartialMatch(line, kDeclare, &kind, &code, &name, &rest))
      return Declare(kind, ValueOf(code, c, i), name, rest, i);
    if (RE2::PartialMatch(line, kPushName, &name, &rest)) return Push(name, !rest.empty());
    if (RE2::PartialMatch(line, kPush, &name, &kind))
      return Push(name == "$rootio" ? "" : name, !kind.starts_with("ARRAY"));
    if (RE2::PartialMatch(line, kPushGiven, &kind)) return Push(given_name, !kind.starts_with("ARRAY"));
    if (RE2::PartialMatch(line, kPop, &rest)) {
      const std::size_t count = DecimalOf(rest).value_or(1);
      if (count >= prefixes.size()) return false;
      prefixes.resize(prefixes.size() - count);
      return true;
    }
    if (!RE2::PartialMatch(line, kPassOn, &name, &code) && !RE2::PartialMatch(line, kCall, &name, &given_name, &code))
      return false;
    const std::optional<std::int64_t> first = code.empty() ? c : ValueOf(code, c, i);
    return first && Call(name, *first);
  }

  bool Push(const std::string& name, bool is_scope) {
    prefixes.push_back(prefixes.back() + name + (is_scope && !name.empty() ? "." : ""));
    return true;
  }

  bool Declare(std::string kind, std::optional<std::int64_t> code, std::string name, const std::string& rest,
               std::int64_t i) {
    static const RE2 kIndex(R"((\([^)]*\)))");
    static const RE2 kBits(R"( (-?\d+),(-?\d+)$)");
    std::ranges::transform(kind, kind.begin(), [](unsigned char each) { return std::tolower(each); });
    if (std::string index; RE2::PartialMatch(rest, kIndex, &index)) {
      RE2::Replace(&index, R"(\+ ?-)", "-");
      if (!ValueOf(index, 0, i)) return false;
      name += fmt::format("[{}]", *ValueOf(index, 0, i));
    }
    const bool is_real = kind == "double";
    RtlVariable::Bounds bits = {is_real ? 63 : 0, 0};
    if (!code ||
        (kind != "bit" && kind != "event" && !is_real && !RE2::PartialMatch(rest, kBits, &bits.left, &bits.right)))
      return false;
    signals.push_back({.name = prefixes.back() + name,
                       .kind = kind == "event" ? RtlVariable::Kind::kOther
                               : is_real       ? RtlVariable::Kind::kReal
                                               : RtlVariable::Kind::kBits,
                       .offset = *code * kBytesPerCode,
                       .bits = static_cast<std::uint32_t>(bits.count()),
                       .lowest_bit = std::min(bits.left, bits.right),
                       .range = bits});
    return true;
  }

  const std::map<std::string, std::vector<std::string>>& bodies;
  std::vector<std::string> prefixes = {""};
  std::string given_name;  // To a function that declares any variable of one type.
  std::vector<RtlVariable> signals;
};

void TraceDeclarations::AddLine(const std::string& function, std::string_view line) {
  static const RE2 kCallback(R"(->add(Const|Full|Chg)Cb\(&(\w+))");
  if (std::string kind, name; RE2::PartialMatch(line, kCallback, &kind, &name)) {
    (kind == "Full" ? full_functions_ : kind == "Chg" ? change_functions_ : constant_functions_).push_back(name);
  }
  bodies_[function].emplace_back(line);
}

std::vector<RtlVariable> TraceDeclarations::Signals() const {
  Walk walk{bodies_};
  for (const auto& [function, lines] : bodies_) {
    if (function.ends_with("__trace_init_top") && !walk.Call(function, 0)) return {};
  }
  return std::move(walk.signals);
}

}  // namespace tine
