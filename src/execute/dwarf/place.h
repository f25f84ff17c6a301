// The PLACE of `tine peek` and `tine blame`.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string_view>

#include "abi/layout.h"
#include "execute/dwarf/type.h"
#include "execute/program/dwarf_file.h"
#include "execute/program/elf_file.h"

namespace tine {

// Fills `bytes` from a task's memory. kBadInput or kNotFound if the task has none there.
using ReadMemory = std::function<Result<>(abi::Address address, MutableByteView bytes)>;

// As if there were nothing but `copy`, at `address`. It must outlive this.
ReadMemory ReaderOfCopy(abi::Address address, ByteView copy);

struct Place {
  abi::Range range;          // Never empty.
  std::optional<Type> type;  // If there is debug information. Valid while its Places lives.
};

// Used by one thread. The program must outlive it.
class Places {
 public:
  explicit Places(const ElfFile& program) : elf_(program), dwarf_(program) {}

  // `text` is 0xADDRESS:LENGTH, or a variable followed by any of [INDEX], .MEMBER, ->MEMBER and +OFFSET, and then
  // perhaps by :LENGTH. The name of a reference means what it refers to. `memory` is read only to follow that or a
  // pointer, or to index a std::vector. Otherwise kBadInput.
  Result<Place> Find(std::string_view text, const ReadMemory& memory) const;

 private:
  Result<Place> FindVariable(std::string_view name) const;

  const ElfFile& elf_;
  DwarfFile dwarf_;
  mutable std::map<std::string, Place> variables_;  // Finding one goes through every symbol.
};

}  // namespace tine
