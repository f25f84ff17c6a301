// A program may give one of its own variables or functions a name that the runtime wraps, such as `on_exit`. --wrap
// takes a name, whoever defines it, so such a program is linked again without that wrapper.
#pragma once

#include <map>
#include <string>
#include <string_view>

#include "compiler/toolchain.h"

namespace tine {

class Namesakes {
 public:
  explicit Namesakes(Arguments runtime_flags);

  // These make lld print who defines each name.
  Arguments TraceFlags() const;
  // Takes a line of what it printed. False if that is no answer to those flags.
  bool Note(std::string_view line);
  // The runtime's flags that are right for this program. Usually they are the same.
  Arguments SparingFlags() const;

 private:
  bool IsThePrograms(std::string_view name) const;

  Arguments runtime_flags_;
  std::map<std::string, std::string, std::less<>> definers_;  // By name. Empty if no file defines it.
};

}  // namespace tine
