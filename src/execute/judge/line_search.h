#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <string_view>

#include "abi/descriptor.h"

namespace re2 {
class RE2;
}  // namespace re2

namespace tine {

// From these rules on, a simulator's error counts anywhere in a line, and a log that cannot be searched fails its test.
inline constexpr std::uint64_t kRulesOfEvidence = 14;
// From these on, a carriage return ends a line wherever it is. Lines are still numbered by their newlines.
inline constexpr std::uint64_t kRulesOfReturns = 15;

// Whether it is a line of UVM's summary, and counts any error.
bool CountsErrors(std::string_view line, bool has_old_rules = false);
// Without colours, and with U+FFFD for each byte that is not UTF-8, which RE2's `.` would not match.
std::string AsShown(std::string text, bool has_old_rules = false);

// Looks through a test's text and logs for the lines that decide its verdict. They may be of any size, and come in
// pieces of any size.
class LineSearch {
 public:
  // A longer line is searched in parts, which overlap by an eighth of this.
  static constexpr std::size_t kMostLineBytes = 16 << 20;

  struct Line {
    std::string file;
    std::uint64_t number = 0;
    std::string text;  // As much as a reason has room for.
  };

  // The first of each kind.
  struct Firsts {
    std::optional<Line> simulator_error;
    std::optional<Line> fail;
    std::optional<Line>
        error_count;               // UVM's summary, unless it says 0. The messages may be elsewhere, or in any format.
    std::optional<Line> too_long;  // It may have a match of `fail` that none of its parts has whole.
    bool has_pass = false;
    std::uint64_t excused_of_verilator = 0;    // The most in any one file, since a log may repeat the text.
    std::set<std::string> ends_after_excused;  // The files in which just one line follows the last excused one.
  };

  LineSearch(const std::optional<std::string>& pass, const std::optional<std::string>& fail,
             std::uint64_t rules_version = abi::kRulesVersion);
  ~LineSearch();

  // For a command's text. See OtherSimulatorsErrorIn.
  void KnowOtherSimulators() { knows_other_simulators_ = true; }

  // A line that matches it is no simulator's error, and UVM's summary may count it.
  void Excuse(const std::optional<std::string>& pattern);
  // Such lines, as a terminal shows them, are excused, and are not found by `fail` either.
  using IsKnown = std::function<bool(std::string_view line)>;
  void PassOver(IsKnown is_known) { is_known_ = std::move(is_known); }

  // A line, or what a carriage return or kMostLineBytes has made of it. The views last for one call.
  struct Seen {
    const std::string& file;
    std::uint64_t number = 0;
    std::uint64_t end_offset = 0;  // Of the whole line.
    std::string_view text;         // As a terminal shows it.
    std::string_view error;        // The part that is a simulator's error, if any.
    std::string_view failing;      // If it matches `fail`, from a little before the match.
    bool matches_fail = false;
  };
  // Gives it every line. Nothing is then excused, and `firsts` has only `has_pass` and `too_long`.
  using Reader = std::function<void(const Seen& line)>;
  void TellEachLine(Reader reader) { reader_ = std::move(reader); }

  // For the next file, with TellEachLine.
  void SeekPassOnlyAfter(std::uint64_t offset) { start_of_pass_ = offset; }

  void BeginFile(std::string name);
  void Add(std::string_view text);
  void EndFile();

  // No more text can change the verdict or its reason.
  bool is_decided() const { return firsts_.simulator_error.has_value(); }
  const Firsts& firsts() const { return firsts_; }

 private:
  // Few lines match, and searching many at once is quicker than one by one.
  struct Pattern {
    explicit Pattern(const std::optional<std::string>& text);
    void LookAhead(std::string_view lines);
    // Where its first match in a part of a line begins.
    std::optional<std::size_t> Find(std::string_view part, bool starts_line, bool ends_line) const;

    std::unique_ptr<const re2::RE2> in_line;   // Null if there is none, or once a line has matched.
    std::unique_ptr<const re2::RE2> in_lines;  // It matches wherever that does. Made when needed, if it can be.
    bool is_ruled_out = false;                 // For the lines that were last looked at.
  };

  void EndLines(std::string_view lines);
  void EndLine(std::string_view line);
  void Search(std::string_view part, bool ends_line);
  // As a terminal shows it, and as it is.
  void SearchPiece(std::string_view piece, bool starts_line, bool ends_line);
  void Tell(std::string_view piece, bool starts_line, bool ends_line);
  void SearchBytes(std::string_view part, bool starts_line, bool ends_line);
  bool IsKnownLine(std::string_view part) const;
  // For a line that has `error`. It counts the line, if so.
  bool IsExcused(std::string_view part, std::string_view error);
  bool CountsOnlyExcused(std::string_view summary) const;

  const bool has_old_rules_;
  const bool splits_at_returns_;
  bool knows_other_simulators_ = false;
  Pattern pass_;
  Pattern fail_;
  Pattern excuse_;
  IsKnown is_known_;
  Reader reader_;
  // Of this file.
  struct Excused {
    std::uint64_t last_line = 0;
    std::uint64_t of_verilator = 0;
    std::uint64_t line_of_own_stop = 0;  // Where Verilator would print the $stop that belongs to its last error.
    std::uint64_t uvm_errors = 0;
    std::uint64_t uvm_fatals = 0;
  } excused_;
  Firsts firsts_;
  std::string file_;
  std::uint64_t line_number_ = 1;
  std::uint64_t end_offset_ = 0;  // Of the lines that have been searched, and of the one that is being.
  std::uint64_t start_of_pass_ = 0;
  std::string unended_;
  bool has_lost_start_ = false;  // Of the line in `unended_`.
};

}  // namespace tine
