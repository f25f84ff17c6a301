// How Verilator was run for a model, and a second run that only elaborates it. See journal/rtl-shapes.md.
#pragma once

#include <map>

#include "execute/rtl/elaboration.h"

namespace tine {

using FileDate = std::pair<std::int64_t, std::int64_t>;  // Seconds and nanoseconds.
// When it was last changed. Zero if there is no such file.
FileDate DateOf(const std::filesystem::path& file);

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
  std::map<std::string, FileDate> written_dates;  // By the last part of each.
};

// It runs in the first of `folders` from which every source is just as it was. `makefile` is the text of MODEL.mk.
Result<Elaboration> ElaborateAgain(const VerilatorCall& call, std::string_view makefile,
                                   const std::vector<std::filesystem::path>& folders);

}  // namespace tine
