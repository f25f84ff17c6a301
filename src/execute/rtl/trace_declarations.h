#pragma once

#include <map>

#include "execute/rtl/design.h"

namespace tine {

// The functions with which a model that was built for tracing would declare its signals to a waveform's file.
class TraceDeclarations {
 public:
  // Of the body of a trace_init or trace_register function.
  void AddLine(const std::string& function, std::string_view line);

  // Each one's offset is that of its code. None, unless every declaration was understood.
  std::vector<RtlVariable> Signals() const;
  // The names of those that work out the values.
  const std::vector<std::string>& constant_functions() const { return constant_functions_; }
  const std::vector<std::string>& full_functions() const { return full_functions_; }
  const std::vector<std::string>& change_functions() const { return change_functions_; }

 private:
  struct Walk;

  std::map<std::string, std::vector<std::string>> bodies_;
  std::vector<std::string> constant_functions_;
  std::vector<std::string> full_functions_;
  std::vector<std::string> change_functions_;
};

}  // namespace tine
