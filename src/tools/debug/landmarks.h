#pragma once

#include <map>
#include <set>

#include "execute/program/program.h"

namespace tine {

// Guesses at instructions that a task passes shortly before it comes to another. A wrong guess costs only time.
class Landmarks {
 public:
  explicit Landmarks(const Program& program) : program_(program) {}

  // For an instruction that has been executed. It adds to `found`.
  void AddBefore(abi::Address address, std::set<abi::Address>& found);
  // Likewise, those by which its function is left.
  void AddExits(abi::Address address, std::set<abi::Address>& found);

 private:
  struct Function {
    abi::Range range;
    // Only those that branches are seen to lead to: a breakpoint in a table would change what the task does.
    std::set<abi::Address> instructions;
    std::set<abi::Address> exits;
    std::map<abi::Address, std::optional<abi::Address>> callees;  // By where the call returns to.
  };

  // Null if no symbol covers the address.
  Function* Explore(abi::Address address);

  const Program& program_;
  std::map<abi::Address, Function> functions_;  // By their ends.
};

}  // namespace tine
