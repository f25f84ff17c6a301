#include "execute/judge/line_search.h"

#include <re2/re2.h>

#include <algorithm>
#include <utility>

#include "execute/judge/other_simulators.h"
#include "execute/judge/simulator_error.h"

namespace tine {
namespace {

constexpr std::size_t kMostBytesShown = 1000;
constexpr std::size_t kMostBytesShownBefore = 500;
constexpr std::size_t kFewestBytesAtOnce = 16 << 10;
constexpr std::size_t kMostLineBytesOfOldRules = 1 << 20;

// It has no early exit, so that it is vectorised.
bool IsPlainAscii(std::string_view text) {
  unsigned char odd = 0;
  for (const unsigned char byte : text) odd |= static_cast<unsigned char>(byte == '\x1b' || byte >= 0x80);
  return odd == 0;
}

}  // namespace

std::string AsShown(std::string text, bool has_old_rules) {
  static const LazyRE2 kCharacterSet = {.pattern_ = R"(\x1b[()][0-B]|\x0f)"};  // As `tput sgr0` prints.
  static const LazyRE2 kEscape = {.pattern_ = R"(\x1b\[[0-?]*[@-~])"};
  static const LazyRE2 kUtf8 = {
      .pattern_ = R"((?:[\x00-\x7f]|[\xc2-\xdf][\x80-\xbf]|[\xe0-\xef][\x80-\xbf]{2}|[\xf0-\xf4][\x80-\xbf]{3})*)",
      .options_ = RE2::Latin1};
  RE2::GlobalReplace(&text, *kEscape, "");
  if (!has_old_rules) RE2::GlobalReplace(&text, *kCharacterSet, "");
  std::string shown;
  for (re2::StringPiece rest = text;; rest.remove_prefix(1)) {
    const char* start = rest.data();
    RE2::Consume(&rest, *kUtf8);
    shown.append(start, rest.data());
    if (rest.empty()) return shown;
    shown += "\uFFFD";
  }
}

bool CountsErrors(std::string_view line, bool has_old_rules) {
  static const LazyRE2 kCount = {.pattern_ = R"(UVM_(?:ERROR|FATAL) *: *[1-9]\d* *)"};
  // Other counts may follow on its line.
  static const LazyRE2 kAmongCounts = {.pattern_ =
                                           R"(UVM_(?:ERROR|FATAL)\s*:\s*[1-9]\d*[\s,;.|]*(?:$|\(|UVM_\w+\s*:\s*\d))"};
  if (!has_old_rules)
    return (line.contains("UVM_E") || line.contains("UVM_F")) && RE2::PartialMatch(line, *kAmongCounts);
  return (line.starts_with("UVM_E") || line.starts_with("UVM_F")) && RE2::FullMatch(line, *kCount);
}

LineSearch::Pattern::Pattern(const std::optional<std::string>& text) {
  if (text) in_line = std::make_unique<const RE2>(*text, RE2::Quiet);
}

void LineSearch::Pattern::LookAhead(std::string_view lines) {
  static const LazyRE2 kSpeaksOfWholeText = {.pattern_ = R"(\\[Az]|\(\?\w*-)"};
  if (!in_line || lines.size() < kFewestBytesAtOnce || lines.contains('\r') || !IsPlainAscii(lines)) return;
  if (!in_lines && !RE2::PartialMatch(in_line->pattern(), *kSpeaksOfWholeText)) {
    in_lines = std::make_unique<const RE2>("(?m)" + in_line->pattern(), RE2::Quiet);
  }
  is_ruled_out = in_lines && in_lines->ok() && !RE2::PartialMatch(lines, *in_lines);
}

std::optional<std::size_t> LineSearch::Pattern::Find(std::string_view part, bool starts_line, bool ends_line) const {
  if (!in_line || is_ruled_out) return std::nullopt;
  // A byte is left out at each edge that is not the line's, so that ^ and $ do not match there.
  re2::StringPiece match;
  if (!in_line->Match(part, starts_line ? 0 : 1, part.size() - (ends_line ? 0 : 1), RE2::UNANCHORED, &match, 1)) {
    return std::nullopt;
  }
  return match.data() - part.data();
}

LineSearch::LineSearch(const std::optional<std::string>& pass, const std::optional<std::string>& fail,
                       std::uint64_t rules_version)
    : has_old_rules_(rules_version < kRulesOfEvidence),
      splits_at_returns_(rules_version >= kRulesOfReturns),
      pass_(pass),
      fail_(fail),
      excuse_(std::nullopt) {}

LineSearch::~LineSearch() = default;

void LineSearch::Excuse(const std::optional<std::string>& pattern) { excuse_ = Pattern(pattern); }

void LineSearch::BeginFile(std::string name) {
  excused_ = {};
  file_ = std::move(name);
  line_number_ = 1;
  end_offset_ = 0;
}

void LineSearch::Add(std::string_view text) {
  if (const std::size_t end = text.find('\n'); end != std::string_view::npos && !is_decided()) {
    const std::size_t last_end = text.rfind('\n');
    EndLine(unended_.append(text, 0, end));
    EndLines(text.substr(end + 1, last_end - end));
    text.remove_prefix(last_end + 1);
  }
  if (is_decided()) return;
  unended_ += text;
  const std::size_t most_bytes = has_old_rules_ ? kMostLineBytesOfOldRules : kMostLineBytes;
  if (unended_.size() <= most_bytes) return;
  Search(unended_, /*ends_line=*/false);
  const bool may_span_parts = fail_.in_line && fail_.in_line->pattern().find_first_of("*+{") != std::string::npos;
  if (may_span_parts && !has_old_rules_ && !firsts_.too_long) firsts_.too_long = Line{file_, line_number_};
  end_offset_ += unended_.size() - (most_bytes / 8);
  unended_.erase(0, unended_.size() - most_bytes / 8);
  has_lost_start_ = true;
}

void LineSearch::EndFile() {
  if (splits_at_returns_ && unended_.find_first_not_of('\r') == std::string::npos) unended_.clear();
  if (!unended_.empty() && !is_decided()) EndLine(unended_);
  if (excused_.last_line > 0 && excused_.last_line + 2 == line_number_) firsts_.ends_after_excused.insert(file_);
}

void LineSearch::EndLines(std::string_view lines) {
  pass_.LookAhead(lines);
  fail_.LookAhead(lines);
  while (!lines.empty() && !is_decided()) {
    const std::size_t end = lines.find('\n');
    EndLine(lines.substr(0, end));
    lines.remove_prefix(end + 1);
  }
  pass_.is_ruled_out = fail_.is_ruled_out = false;
}

void LineSearch::EndLine(std::string_view line) {
  end_offset_ += line.size() + 1;
  if (line.ends_with('\r')) line.remove_suffix(1);
  Search(line, /*ends_line=*/true);
  ++line_number_;
  unended_.clear();
  has_lost_start_ = false;
}

void LineSearch::Search(std::string_view part, bool ends_line) {
  if (!splits_at_returns_ || !part.contains('\r')) return SearchPiece(part, !has_lost_start_, ends_line);
  std::size_t begin = part.find_first_not_of('\r');
  if (begin == std::string_view::npos) return SearchPiece("", !has_lost_start_, ends_line);
  while (begin != std::string_view::npos && !is_decided()) {
    const std::size_t end = std::min(part.find('\r', begin), part.size());
    SearchPiece(part.substr(begin, end - begin), begin > 0 || !has_lost_start_, end < part.size() || ends_line);
    begin = part.find_first_not_of('\r', end);
  }
}

void LineSearch::SearchPiece(std::string_view piece, bool starts_line, bool ends_line) {
  if (reader_) return Tell(piece, starts_line, ends_line);
  if (!IsPlainAscii(piece)) SearchBytes(AsShown(std::string(piece), has_old_rules_), starts_line, ends_line);
  if (!is_decided()) SearchBytes(piece, starts_line, ends_line);
}

void LineSearch::Tell(std::string_view piece, bool starts_line, bool ends_line) {
  Seen seen{.file = file_, .number = line_number_, .end_offset = end_offset_, .text = piece};
  const auto search = [&](std::string_view text) {
    if (seen.error.empty()) seen.error = SimulatorErrorWithin(text);
    if (seen.error.empty() && knows_other_simulators_) seen.error = OtherSimulatorsErrorIn(text);
    if (!firsts_.has_pass && (start_of_pass_ == 0 || end_offset_ > start_of_pass_ + 1))
      firsts_.has_pass = pass_.Find(text, starts_line, ends_line).has_value();
    if (const auto at = seen.matches_fail ? std::nullopt : fail_.Find(text, starts_line, ends_line)) {
      seen.matches_fail = true;
      seen.failing = text.substr(*at - std::min(*at, kMostBytesShownBefore));
    }
  };
  std::string shown;
  if (!IsPlainAscii(piece)) search(seen.text = shown = AsShown(std::string(piece)));
  search(piece);
  if (firsts_.has_pass) pass_.in_line.reset();
  reader_(seen);
}

bool LineSearch::IsKnownLine(std::string_view part) const {
  return is_known_ && is_known_(AsShown(std::string(part), has_old_rules_));
}

bool LineSearch::IsExcused(std::string_view part, std::string_view error) {
  const bool matches =
      excuse_.in_line && RE2::PartialMatch(AsShown(std::string(part), has_old_rules_), *excuse_.in_line);
  if (!matches && !IsKnownLine(part)) return false;
  if (std::exchange(excused_.last_line, line_number_) == line_number_) return true;
  const bool is_stop = error.ends_with(": Verilog $stop");
  if (error.starts_with('%') && !(is_stop && line_number_ == excused_.line_of_own_stop)) {
    ++excused_.of_verilator;
    if (!is_stop) excused_.line_of_own_stop = line_number_ + 1;
  }
  firsts_.excused_of_verilator = std::max(firsts_.excused_of_verilator, excused_.of_verilator);
  excused_.uvm_errors += error.starts_with("UVM_ERROR") ? 1 : 0;
  excused_.uvm_fatals += error.starts_with("UVM_FATAL") ? 1 : 0;
  return true;
}

bool LineSearch::CountsOnlyExcused(std::string_view summary) const {
  static const LazyRE2 kCount = {.pattern_ = R"(UVM_(ERROR|FATAL)\s*:\s*(\d{1,18}))", .options_ = RE2::Latin1};
  std::string severity;
  std::uint64_t count = 0;
  for (re2::StringPiece rest = summary; RE2::FindAndConsume(&rest, *kCount, &severity, &count);) {
    if (count > (severity == "ERROR" ? excused_.uvm_errors : excused_.uvm_fatals)) return false;
  }
  return excused_.last_line > 0;
}

void LineSearch::SearchBytes(std::string_view part, bool starts_line, bool ends_line) {
  const auto found = [&](std::string_view text) {
    return Line{.file = file_, .number = line_number_, .text = std::string(text.substr(0, kMostBytesShown))};
  };
  std::string_view error = has_old_rules_ ? SimulatorErrorIn(starts_line ? part : "") : SimulatorErrorWithin(part);
  if (error.empty() && knows_other_simulators_) error = OtherSimulatorsErrorIn(part);
  if (!error.empty() && !IsExcused(part, error)) firsts_.simulator_error = found(error);
  if (!firsts_.error_count && CountsErrors(part, has_old_rules_) && !CountsOnlyExcused(part) && !IsKnownLine(part)) {
    firsts_.error_count = found(part);
  }

  if (pass_.Find(part, starts_line, ends_line)) {
    firsts_.has_pass = true;
    pass_.in_line.reset();
  }
  if (const auto at = fail_.Find(part, starts_line, ends_line); at && !IsKnownLine(part)) {
    firsts_.fail = found(part.substr(*at - std::min(*at, kMostBytesShownBefore)));
    fail_.in_line.reset();
  }
}

}  // namespace tine
