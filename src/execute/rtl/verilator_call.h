// How Verilator was run for a model, and the same run again, for its tree. See journal/rtl-from-verilator.md.
#pragma once

#include "execute/rtl/tree.h"

namespace tine {

// What MODEL__verFiles.dat says.
struct VerilatorCall {
  struct Source {
    std::filesystem::path path;
    std::uint64_t size_bytes = 0;
    std::int64_t changed_seconds = 0;
    std::int64_t changed_nanoseconds = 0;
  };
  static VerilatorCall Parse(std::string_view text);

  std::filesystem::path program;
  std::string arguments;  // Joined by spaces, with "_" for each quotation mark.
  std::vector<Source> sources;
  std::vector<std::filesystem::path> written;
};

struct Verilation {
  VerilatorCall call;
  std::filesystem::path root;                  // Of the Verilator that the program's verilated.h belongs to.
  std::vector<std::filesystem::path> folders;  // Where it may have run.
  std::string makefile;                        // The text of MODEL.mk.
  std::map<std::string, std::string> sums;     // Of the C++ that it wrote, by each file's name.
};

// Runs it again, into a scratch folder. It fails unless that reads the same RTL and writes the same C++, or if it is no
// version whose tree Tine knows.
Result<DesignTree> VerilateAgain(const Verilation& first);

Result<std::string> ReadWhole(const std::filesystem::path& path);
// Its MD5, in hexadecimal.
std::string SumOf(std::string_view text);

}  // namespace tine
