#pragma once

#include <map>
#include <memory>
#include <set>

#include "execute/judge/finding_list.h"
#include "execute/judge/line_search.h"
#include "execute/judge/python_traceback.h"

namespace tine {

// Makes findings of the lines of a part's text and logs. A simulator tells of one error several times: by its message,
// by a $stop, and in a summary. Those are one finding, and a summary is one of its own only if it counts more.
class ErrorLines {
 public:
  // What one file has shown. The offsets are of the ends of lines, and 0 if there was none.
  struct Shown {
    std::uint64_t last_error = 0;  // Or a line that matches `fail`.
    std::uint64_t last_told = 0;   // That, or a line that only tells of such again.
    std::uint64_t last_excused = 0;
    bool is_last_fatal = false;      // Whether `last_error` is of a kind that ends a simulation.
    bool has_summary = false;        // Of UVM's or cocotb's, that counts errors.
    std::uint64_t of_verilator = 0;  // Errors that it has both printed and counted, even if they are excused.
  };

  ErrorLines(const JudgedPart& part, FindingList& list);

  void See(const LineSearch::Seen& line);
  void EndFile(const std::string& name);

  Shown ShownIn(const std::string& file) const { return shown_.contains(file) ? shown_.at(file) : Shown(); }
  // The most in any one file, since a log may repeat the text.
  std::uint64_t of_verilator() const;

 private:
  bool IsExcused(const LineSearch::Seen& line) const;
  void SeeError(const LineSearch::Seen& line);
  // Whether it is the $stop with which Verilator follows the error before it.
  bool CountForVerilator(const LineSearch::Seen& line);
  void CountPyuvmMessage(const LineSearch::Seen& line);
  bool SeeUvmSummary(const LineSearch::Seen& line);
  // Whether it has dealt with the error.
  bool SeeCocotbError(const LineSearch::Seen& line);
  void EndCocotbFailure();
  void Add(Finding::Kind kind, std::string_view text, const LineSearch::Seen& line);

  struct File {
    Shown shown;
    std::uint64_t line_of_last_error = 0;  // If it may yet be followed by its $stop.
    std::string last_error;
    bool was_last_excused = false;
    std::uint64_t uvm_errors = 0;
    std::uint64_t uvm_fatals = 0;
    bool has_untold_pyuvm_message = false;
    PythonTraceback traceback;
    std::optional<Finding> cocotb_failure;  // Its traceback may follow.
    std::string line_of_cocotb_failure;
    std::set<std::string> cocotb_tests;  // That have failed, or are excused.
  };

  const JudgedPart& part_;
  FindingList& list_;
  std::shared_ptr<const re2::RE2> excuse_;
  File file_;
  std::map<std::string, Shown> shown_;
};

}  // namespace tine
