#include "toolchain/compiler/skip/library_calls.h"

#include <llvm/Support/Regex.h>

namespace tine::skip {

std::optional<Fate> FateInLibrary(llvm::StringRef name) {
  static const llvm::Regex kReader(
      "^_ZN(8WDataInPC|K6VlWide|K10VlUnpacked|20VerilatedTraceBuffer|18VerilatedSerialize)|^_Z(L?[0-9]+VL_F?WRITEF|"
      "lsR18VerilatedSerialize)");
  static const llvm::Regex kWriter(
      "^_ZL?[0-9]+VL_|^_ZN(9WDataOutPC|6VlWide|10VlUnpacked|12VlTriggerVec|20VerilatedDeserialize)|^_"
      "ZrsR20VerilatedDeserialize");
  // The newest Verilators generate these, which take an array or a structure by constant reference and dump it.
  static const llvm::Regex kTracer("___024root__trace_(full|chg)_dtype____[0-9]+P");
  if (kReader.match(name) || kTracer.match(name)) return Fate::kRead;
  return kWriter.match(name) ? std::optional(Fate::kWritten) : std::nullopt;
}

bool IsAccessorInLibrary(llvm::StringRef name) {
  static const llvm::Regex kAccessor(
      "^_ZNK?(6VlWide|10VlUnpacked|12VlTriggerVec)I.*E(ixE[im]|2atEm|4dataEv|cvPK?jEv)$");
  return kAccessor.match(name);
}

}  // namespace tine::skip
