#pragma once

#include "execute/rtl/design.h"
#include "tools/signals/inside/hooks.h"

namespace tine {

// Bytes that have a name: a variable, some words or bits of one, or a place in C++.
struct Signal {
  using Base = probe::Span::Base;

  std::string name;
  const RtlVariable* variable = nullptr;  // Unless it is in C++.
  Base base = Base::kZero;
  std::uint64_t offset = 0;
  std::uint64_t size_bytes = 0;
  std::size_t indices = 0;  // How many of the variable's unpacked dimensions are chosen.
  std::uint32_t first_bit = 0;
  std::uint32_t bits = 0;     // Of each word.
  bool is_assembled = false;  // It is among the trace's values, but needs no trace function.

  bool is_part_of_word() const { return variable != nullptr && bits != variable->bits; }
};

// From its `size_bytes`. Some bits of a word are moved down, into as many bytes as Verilator would keep them in.
Bytes ValueOf(const Signal& signal, ByteView stored);
// "0x01f", or "{0x01, 0x02}". It must be in the RTL, and be no string.
std::string FormatSignal(const Signal& signal, ByteView value);

}  // namespace tine
