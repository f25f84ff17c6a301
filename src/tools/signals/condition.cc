#include "tools/signals/condition.h"

#include <algorithm>
#include <array>
#include <cctype>
#include <charconv>

namespace tine {
namespace {

using probe::Operation;
using enum Operation::Kind;

constexpr std::uint8_t kWordBits = 64;
constexpr int kMostDepth = 100;

struct Operator {
  std::string_view text;
  Operation::Kind kind;
  int strength;
};
// Each comes before those that it starts with.
constexpr auto kOperators = std::to_array<Operator>({{"||", kEither, 1},
                                                     {"&&", kBoth, 2},
                                                     {"|", kOr, 3},
                                                     {"^", kXor, 4},
                                                     {"&", kAnd, 5},
                                                     {"===", kEqual, 6},
                                                     {"==", kEqual, 6},
                                                     {"!==", kUnequal, 6},
                                                     {"!=", kUnequal, 6},
                                                     {"<<", kShiftLeft, 8},
                                                     {">>", kShiftRight, 8},
                                                     {"<=", kAtMost, 7},
                                                     {">=", kAtLeast, 7},
                                                     {"<", kLess, 7},
                                                     {">", kGreater, 7},
                                                     {"+", kPlus, 9},
                                                     {"-", kMinus, 9},
                                                     {"*", kTimes, 10}});

std::optional<std::uint64_t> NumberIn(std::string_view digits, int base) {
  std::uint64_t number = 0;
  const auto [end, error] = std::from_chars(digits.begin(), digits.end(), number, base);
  return error == std::errc() && end == digits.end() ? std::optional(number) : std::nullopt;
}

// "h1f", with the letter of its base.
std::optional<std::uint64_t> BasedNumberIn(std::string_view text) {
  constexpr std::array kBases = {2, 8, 10, 16, 16};
  const std::size_t which =
      text.empty() ? kBases.size() : std::string_view("bodhx").find(static_cast<char>(std::tolower(text[0])));
  return which < kBases.size() ? NumberIn(text.substr(1), kBases[which]) : std::nullopt;
}

// Each part returns how many bits its value has.
class Compiler {
 public:
  using FindSignal = std::function<Result<Signal>(std::string_view name)>;

  Compiler(std::string_view text, const FindSignal& find_signal) : rest_(text), find_signal_(find_signal) {}

  Result<std::vector<Operation>> Compile() && {
    TRY(Expression(0, 0));
    if (!rest_.empty()) return Expected("an operator");
    if (operations_.size() > probe::kMostOperations) {
      return Fail(ErrorKind::kBadInput, "the condition has more than {} signals, numbers and operators",
                  probe::kMostOperations);
    }
    return std::move(operations_);
  }

 private:
  std::unexpected<Error> Expected(std::string_view what) const {
    if (rest_.empty()) return Fail(ErrorKind::kBadInput, "the condition needs {} at its end", what);
    return Fail(ErrorKind::kBadInput, "the condition needs {} at `{}`", what, rest_);
  }

  bool IsNext(std::string_view text) {
    rest_.remove_prefix(std::min(rest_.find_first_not_of(" \t\r"), rest_.size()));
    return rest_.starts_with(text);
  }
  bool Take(std::string_view text) {
    if (!IsNext(text)) return false;
    rest_.remove_prefix(text.size());
    return true;
  }

  // A name, with its brackets, or a number.
  std::string_view TakeWord() {
    std::size_t size = 0;
    for (bool is_in_brackets = false; size < rest_.size(); ++size) {
      const char next = rest_[size];
      const bool belongs =
          std::isalnum(static_cast<unsigned char>(next)) != 0 || std::string_view("_$.:'[").contains(next);
      if (!belongs && !is_in_brackets) break;
      is_in_brackets = next == '[' || (is_in_brackets && next != ']');
    }
    return std::exchange(rest_, rest_.substr(size)).substr(0, size);
  }

  Result<std::uint8_t> Expression(int stronger_than, int depth) {
    std::uint8_t bits = TRY(Operand(depth));
    while (true) {
      const auto* next = std::ranges::find_if(kOperators, [this](const Operator& each) { return IsNext(each.text); });
      if (next == kOperators.end() || next->strength <= stronger_than) return bits;
      Take(next->text);
      const std::uint8_t right_bits = TRY(Expression(next->strength, depth));
      operations_.push_back({.kind = next->kind});
      if (next->kind == kAnd || next->kind == kXor || next->kind == kOr) {
        bits = std::max(bits, right_bits);
      } else if (next->kind != kShiftRight) {
        bits = next->kind < kLess ? kWordBits : 1;
      }
    }
  }

  Result<std::uint8_t> Operand(int depth) {
    if (depth > kMostDepth) return Fail(ErrorKind::kBadInput, "the condition is nested more than {} deep", kMostDepth);
    if (Take("(")) {
      const std::uint8_t bits = TRY(Expression(0, depth + 1));
      if (!Take(")")) return Expected("`)`");
      return bits;
    }
    if (Take("!")) {
      TRY(Operand(depth + 1));
      operations_.insert(operations_.end(), {{.number = 0}, {.kind = kEqual}});
      return 1;
    }
    if (Take("~")) {
      const std::uint8_t bits = TRY(Operand(depth + 1));
      operations_.insert(operations_.end(), {{.number = probe::MaskOf(bits)}, {.kind = kXor}});
      return bits;
    }
    const std::string_view word = TakeWord();
    if (word.empty()) return Expected("a signal or a number");
    return std::isdigit(word[0]) != 0 || word[0] == '\'' ? Number(word) : Load(word);
  }

  Result<std::uint8_t> Number(std::string_view word) {
    std::string text(word);
    std::erase(text, '_');
    std::optional<std::uint64_t> bits = kWordBits;
    std::optional<std::uint64_t> value = NumberIn(text, 10);
    if (const std::size_t quote = text.find('\''); quote != std::string::npos) {
      if (quote > 0) bits = NumberIn(text.substr(0, quote), 10);
      value = BasedNumberIn(text.substr(quote + 1));
    } else if (!value && text.starts_with('0')) {
      value = BasedNumberIn(text.substr(1));
    }
    if (!value || !bits || *bits == 0 || *bits > kWordBits || *value > probe::MaskOf(*bits)) {
      return Fail(ErrorKind::kBadInput, "{} is not a number like 31, 0x1f or 5'h1f, of at most 64 bits", word);
    }
    operations_.push_back({.number = *value});
    return static_cast<std::uint8_t>(*bits);
  }

  Result<std::uint8_t> Load(std::string_view name) {
    const Signal signal = TRY(find_signal_(name));
    if (signal.variable->kind != RtlVariable::Kind::kBits) {
      return Fail(ErrorKind::kBadInput, "{}: a condition takes only bits, and no real or string", name);
    }
    if (signal.indices < signal.variable->words.size()) {
      return Fail(ErrorKind::kBadInput, "{} is a memory; name one of its words", name);
    }
    if (signal.bits > kWordBits) {
      return Fail(ErrorKind::kBadInput, "{} has {} bits; name at most 64 at a time, as in {}[63:0]", name, signal.bits,
                  name);
    }
    operations_.push_back({.kind = signal.base == Signal::Base::kTrace ? kTraced : kHeld,
                           .first_bit = static_cast<std::uint8_t>(signal.first_bit % 8),
                           .bits = static_cast<std::uint8_t>(signal.bits),
                           .number = signal.offset + (signal.first_bit / 8)});
    return operations_.back().bits;
  }

  std::string_view rest_;
  const FindSignal& find_signal_;
  std::vector<Operation> operations_;
};

}  // namespace

Result<std::vector<Operation>> CompileCondition(std::string_view text, const Compiler::FindSignal& find_signal) {
  return Compiler(text, find_signal).Compile();
}

}  // namespace tine
