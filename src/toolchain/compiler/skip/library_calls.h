// What Verilator's library does with a signal's address, by the function's mangled name.
#pragma once

#include <llvm/ADT/StringRef.h>

#include <cstdint>
#include <optional>

namespace tine::skip {

// What may happen through an address. Each includes the last.
enum class Fate : std::uint8_t { kRead, kWritten, kKept };

// Nothing if the function is not known. None that is keeps the address.
std::optional<Fate> FateInLibrary(llvm::StringRef name);

// It only returns an address, at some index from its argument.
bool IsAccessorInLibrary(llvm::StringRef name);

}  // namespace tine::skip
