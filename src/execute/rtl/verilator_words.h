// The words of Verilator's command line, of which it records only the text. See journal/rtl-from-verilator.md.
#pragma once

#include "execute/rtl/verilator_call.h"

namespace tine {

struct RunningVerilator {
  std::vector<std::string> words;
  std::filesystem::path folder;
};
// The ancestor of this process that has those arguments, as there is under --build or --binary.
std::optional<RunningVerilator> FindAncestorWith(const VerilatorCall& call);

// One reading of the text, which the caller must prove. It is without what was meant for the compiler, and most of what
// was meant for `make`. `makefile` is the text of MODEL.mk, and `folder` is where Verilator ran.
std::vector<std::string> WordsOf(const VerilatorCall& call, std::string_view makefile,
                                 const std::filesystem::path& folder);

}  // namespace tine
