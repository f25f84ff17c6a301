#include "execute/judge/simulator_error.h"

#include <fmt/format.h>
#include <re2/re2.h>

#include <regex>

namespace tine {

std::string_view SimulatorErrorIn(std::string_view line) {
  line = line.substr(0, SimulatorErrorFinder::kMostLineBytes);
  // Most lines are ruled out by their first few bytes.
  const std::string_view words = line.substr(std::min(line.find_first_not_of("[]@ 0123456789.:munpfs"), line.size()));
  if (!words.starts_with('%') && !words.starts_with("Error:") && !words.starts_with("UVM_ERROR") &&
      !words.starts_with("UVM_FATAL"))
    return {};
  static const std::regex kStart(
      R"((?:\[ *[\d.]+ *[munpf]?s? *\] *|@ *[\d.]+ *[munpf]?s?:? +| *[\d.]+ *[munpf]?s:? +)?)"  // [302], @302: or 302
                                                                                                // ns:
      R"((%Error|%Fatal|UVM_(?:ERROR|FATAL)(?= +[^ :])|Error:))");  // UVM's summary has a colon next.
  std::cmatch match;
  if (!std::regex_search(line.begin(), line.end(), match, kStart, std::regex_constants::match_continuous)) return {};
  return {match[1].first, line.end() - (line.ends_with('\r') ? 1 : 0)};
}

std::string_view SimulatorErrorWithin(std::string_view line) {
  if (const std::string_view error = SimulatorErrorIn(line); !error.empty()) return error;
  if (line.ends_with('\r')) line.remove_suffix(1);
  // SystemC's does begin a line, but for the time that its log file has.
  static const LazyRE2 kFatal = {
      .pattern_ = R"(^(?:\[ *[\d.]+ *\w* *\] *|@ *[\d.]+ *[munpf]?s?:? +| *[\d.]+ *[munpf]?s:? +)?(Fatal:.*))",
      .options_ = RE2::Latin1};
  if (re2::StringPiece fatal; line.contains("Fatal:") && RE2::PartialMatch(line, *kFatal, &fatal)) {
    return {fatal.data(), fatal.size()};
  }
  if (!line.contains('%') && !line.contains("UVM_E") && !line.contains("UVM_F")) return {};
  // After other words, it must have the form of a message. UVM's summary speaks of "demoted UVM_ERROR reports".
  static const LazyRE2 kIndented = {.pattern_ = R"(^(?:\s|\[[^\]]*\])*(%Error|%Fatal|UVM_(?:ERROR|FATAL) +[^ :=]))",
                                    .options_ = RE2::Latin1};
  static const LazyRE2 kAfterWords = {
      .pattern_ = R"((%(?:Error|Fatal)(?:-\w+)?:|UVM_(?:ERROR|FATAL)(?:\(\w+\))? +(?:[@[]|\S+\(\d+\)|\S+ +@)))",
      .options_ = RE2::Latin1};
  // A milder message may speak of an error by its id. Only one that has its own time counts there.
  static const LazyRE2 kMilder = {.pattern_ = R"(^(?:[\s#]|\[[^\]]*\])*UVM_(?:INFO|WARNING)\b)",
                                  .options_ = RE2::Latin1};
  static const LazyRE2 kInMilder = {
      .pattern_ = R"((%(?:Error|Fatal)(?:-\w+)?:|UVM_(?:ERROR|FATAL)(?:\(\w+\))? +(?:\S+ +)?@))",
      .options_ = RE2::Latin1};
  static const LazyRE2 kCountsOfNone = {
      .pattern_ = R"((?:UVM_(?:ERROR|FATAL)\s+(?i:counts?|total|reports|messages)?\s*[:=]?\s*0[\s,;.|]*)+)",
      .options_ = RE2::Latin1};
  const RE2& later = RE2::PartialMatch(line, *kMilder) ? *kInMilder : *kAfterWords;
  re2::StringPiece start;
  if (!RE2::PartialMatch(line, *kIndented, &start) && !RE2::PartialMatch(line, later, &start)) return {};
  const std::string_view message = line.substr(start.data() - line.data());
  return RE2::FullMatch(message, *kCountsOfNone) ? std::string_view() : message;
}

void SimulatorErrorFinder::Add(abi::Stream stream, std::string_view text) {
  std::string& line = lines_[stream];
  while (!is_decided()) {
    const std::size_t end = text.find('\n');
    line += text.substr(0, std::min(end, kMostLineBytes - line.size()));
    if (end == std::string_view::npos) return;
    error_ = find_(line);
    line.clear();
    text.remove_prefix(end + 1);
  }
}

std::string SimulatorErrorFinder::Finish() && {
  for (const auto& [stream, line] : lines_) {
    if (!is_decided()) error_ = find_(line);
  }
  return std::move(error_);
}

std::string WithSimulatorError(std::string reason, std::string_view error) {
  constexpr std::size_t kMostBytesBefore = 120;
  if (error.empty() || reason.contains(error)) return reason;
  const std::size_t end = std::min(reason.find('\n'), reason.size());
  if (end > kMostBytesBefore) return fmt::format("{}\n{}", error, reason);
  return reason.insert(end, fmt::format(", for {}", error));
}

}  // namespace tine
