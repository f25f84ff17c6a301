#pragma once

#include "execute/rtl/elaboration.h"
#include "execute/rtl/generated_code.h"
#include "execute/rtl/verilator_call.h"
#include "execute/rtl/verilog_outline.h"

namespace tine {

// What Verilator wrote for one model, and the RTL that it read.
struct VerilatedFolder {
  GeneratedCode code;
  VerilogOutline rtl;  // Of the files that were found.
  Result<Elaboration> elaboration;
  std::string top;      // If Verilator was told it.
  FileDate written_at;  // MODEL.cpp is at least this new, wherever the folder has been copied since.
};

// `model` is the class's name. Verilator does not record where it was run, so RTL that it was given by a relative path
// is looked for from `folder`, each of `other_folders`, and those above them.
Result<VerilatedFolder> ReadVerilatedFolder(const std::filesystem::path& folder, const std::string& model,
                                            const std::set<std::filesystem::path>& other_folders);

}  // namespace tine
