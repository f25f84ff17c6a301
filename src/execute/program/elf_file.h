#pragma once

#include <elf.h>

#include <algorithm>
#include <functional>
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

  // Gives bytes that lie inside the file. They must outlive this.
  using Read = std::function<Result<ByteView>(std::uint64_t offset, std::uint64_t size)>;

  static Result<ElfFile> Parse(ByteView file);
  // The same in two steps, for a file that is not all in memory. Until the second, nothing has bytes.
  static Result<ElfFile> ParseHeaders(std::uint64_t file_bytes, const Read& read);
  // Of the loads, the symbols, and the sections that are wanted.
  Result<> ReadContents(const Read& read, const std::function<bool(const Section&)>& is_wanted);
  // Afterwards, for one more.
  Result<> ReadSection(const Read& read, Section& section) const;

  const Section* FindSection(std::string_view name) const;
  // What the loader would put at an address, up to the end of that segment's bytes. Empty if nothing.
  ByteView LoadedAt(std::uint64_t address) const;

  std::uint64_t file_bytes = 0;
  ByteView file;            // Empty unless it was parsed whole.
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
