// What cocotb's results.xml says. Python's ElementTree writes it, so each < and > in it belongs to a tag. The kernel
// links no library that could parse more.
#pragma once

#include <string>
#include <string_view>
#include <vector>

namespace tine::kernel {

struct CocotbResults {
  struct Failure {
    std::string test;  // With its module, as cocotb's log names it.
    std::string why;   // Its exception, if the file has that.
  };

  std::size_t tests_run = 0;  // Not those that were skipped, or that a filter left out.
  std::vector<Failure> failures;
  bool is_whole = false;
};

CocotbResults ReadCocotbResults(std::string_view xml);

}  // namespace tine::kernel
