// Rule 16 of the contract: what counts as a simulator's error.
#pragma once

#include <functional>
#include <map>
#include <string>
#include <string_view>

#include "abi/calls.h"

namespace tine {

// The line without its time stamp, if it is one. Otherwise empty.
std::string_view SimulatorErrorIn(std::string_view line);

// That, or the rest of the line from a message of Verilator's or UVM's, neither of which begins a line of its own.
std::string_view SimulatorErrorWithin(std::string_view line);

// Finds the first error in a task's text, which may come in pieces of any size. It holds one line of each stream.
class SimulatorErrorFinder {
 public:
  static constexpr std::size_t kMostLineBytes = 2048;  // The rest of a line is dropped.

  using Find = std::function<std::string_view(std::string_view line)>;
  explicit SimulatorErrorFinder(Find find = SimulatorErrorWithin) : find_(std::move(find)) {}

  void Add(abi::Stream stream, std::string_view text);
  // No more text can change the answer.
  bool is_decided() const { return !error_.empty(); }
  // The line, without its time stamp. Empty if there is none.
  std::string Finish() &&;

 private:
  Find find_;
  std::map<abi::Stream, std::string> lines_;
  std::string error_;
};

// The reason for a failure, with `error` in its first line, which is all that lists of runs show.
std::string WithSimulatorError(std::string reason, std::string_view error);

}  // namespace tine
