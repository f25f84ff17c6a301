#pragma once

#include <elf.h>

#include <algorithm>
#include <string_view>
#include <vector>

#include "base/bytes.h"
#include "base/error.h"

namespace tine {

// The tables of a static x86-64 executable, as views into the file. Parse checks that each lies inside the file, and
// nothing about what it means.
struct ElfFile {
  struct Load {
    Elf64_Phdr header;
    ByteView bytes;
  };
  struct Section {
    std::string_view name;
    Elf64_Shdr header;
    ByteView bytes;
  };
  struct Symbol {
    std::string_view name;
    std::uint64_t address;
    std::uint64_t size;
    bool function;
    bool local;  // Other files could not refer to it.
  };

  static Result<ElfFile> Parse(ByteView file);

  const Section* FindSection(std::string_view name) const;
  // What the loader would put at an address, up to the end of that segment's bytes. Empty if nothing.
  ByteView LoadedAt(std::uint64_t address) const;

  ByteView file;
  std::vector<Load> loads;  // Those that are not empty.
  std::vector<Section> sections;
  std::vector<Symbol> symbols;  // Functions and variables, but not thread-local ones.
};

// A copy, because nothing in a file need be aligned.
template <class T>
std::vector<T> ElementsOf(ByteView bytes) {
  std::vector<T> elements(bytes.size() / sizeof(T));
  std::copy_n(bytes.begin(), elements.size() * sizeof(T), reinterpret_cast<std::uint8_t*>(elements.data()));
  return elements;
}

// The two ways in which a program file is refused. `why` is a few words.
[[nodiscard]] std::unexpected<Error> FailAsForeign(std::string_view why);
[[nodiscard]] std::unexpected<Error> FailAsCorrupted(std::string_view why);

}  // namespace tine
