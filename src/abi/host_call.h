// A system call to the host, for code that has no C library.
#pragma once

#include <type_traits>

namespace tine::abi {

// The result, or minus an errno.
template <class... Arguments>
long HostCall(long number, Arguments... arguments) {
  const auto to_word = []<class T>(T value) {
    if constexpr (std::is_pointer_v<T>) {
      return reinterpret_cast<long>(value);
    } else {
      return static_cast<long>(value);
    }
  };
  const long words[6] = {to_word(arguments)...};
  register long r10 asm("r10") = words[3];
  register long r8 asm("r8") = words[4];
  register long r9 asm("r9") = words[5];
  asm volatile("syscall"
               : "+a"(number)
               : "D"(words[0]), "S"(words[1]), "d"(words[2]), "r"(r10), "r"(r8), "r"(r9)
               : "rcx", "r11", "memory");
  return number;
}

}  // namespace tine::abi
