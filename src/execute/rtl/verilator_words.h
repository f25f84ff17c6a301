// The words of Verilator's command line, of which it records only the text. See journal/rtl-shapes.md.
#pragma once

#include "execute/rtl/verilator_call.h"

namespace tine {

// Whether it sets a macro or a parameter.
bool IsDefinition(std::string_view word);

// Without what was meant for the compiler, and most of what was meant for `make`. It fails if the text leaves a
// definition in doubt. `makefile` is the text of MODEL.mk, and `folder` is where Verilator ran.
Result<std::vector<std::string>> WordsOf(const VerilatorCall& call, std::string_view makefile,
                                         const std::filesystem::path& folder);

}  // namespace tine
