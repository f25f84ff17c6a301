// What the compiler's pass tells the link about the sources of an object.
#pragma once

#include <string_view>

namespace tine::abi {

// For each .cpp file that defines something, the debug information has a type that is only a name: this, the file's MD5
// in hexadecimal, a space, and the last part of its path.
inline constexpr std::string_view kSourceNotePrefix = "__tine_source ";

}  // namespace tine::abi
