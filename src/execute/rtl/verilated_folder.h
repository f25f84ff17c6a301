#pragma once

#include <memory>

#include "execute/rtl/elaboration.h"
#include "execute/rtl/generated_code.h"

namespace tine {

// What Verilator wrote for one model, and what it made of the RTL.
struct VerilatedFolder {
  GeneratedCode code;
  std::unique_ptr<const Elaboration> elaboration;
  std::string unconfirmed;  // Why there is none, if so.
  std::string top;          // If Verilator was told it.
};

// What the program says of how a model was built.
struct ModelOrigin {
  std::string model;                             // The class's name.
  std::multimap<std::string, std::string> sums;  // Of the sources that it was compiled from, by their names.
  std::filesystem::path verilator_root;
  // Verilator does not record where it was run, so RTL that it was given by a relative path is looked for from its
  // output's folder, each of these, and those above them.
  std::set<std::filesystem::path> other_folders;
};

// It fails unless the folder has the sources that the model was compiled from. It keeps Verilator's tree in there, for
// the next link.
Result<VerilatedFolder> ReadVerilatedFolder(const std::filesystem::path& folder, const ModelOrigin& origin);

}  // namespace tine
