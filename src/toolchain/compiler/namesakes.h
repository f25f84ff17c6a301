// A program may give one of its own variables or functions a name that the runtime wraps, such as `on_exit`. --wrap
// takes a name, whoever defines it, and draws its definition out of any archive. So a trial link without those wrappers
// first finds whose each name is.
#pragma once

#include <map>
#include <string>
#include <string_view>

#include "toolchain/compiler/toolchain.h"

namespace tine {

class Namesakes {
 public:
  Namesakes(Toolchain toolchain, Arguments runtime_flags);

  // The runtime's flags for the trial link. They make lld print who defines each name.
  Arguments TrialFlags() const;
  // Takes a line of what it printed.
  void Note(std::string_view line);
  // The runtime's flags that are right for this program.
  Arguments SparingFlags() const;

 private:
  struct Definer {
    std::string file;        // Empty if there is none.
    bool is_linked = false;  // Otherwise it is a member of an archive that nothing has asked for.
  };

  bool IsTheLibrarys(std::string_view name) const;

  Toolchain toolchain_;
  Arguments runtime_flags_;
  std::map<std::string, Definer, std::less<>> definers_;  // By name.
};

}  // namespace tine
