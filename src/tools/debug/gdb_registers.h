// A paused thread's registers, as gdb numbers and encodes them.
#pragma once

#include <string>

#include "base/bytes.h"

namespace tine {

struct RegisterHomes {
  MutableByteView general;  // As in a signal's context.
  MutableByteView vectors;  // As `xsave` lays them out.
  std::uint64_t thread_pointer = 0;
  std::uint64_t gs_base = 0;
};

// The target description: those of x86-64-v3, whatever more the host has.
std::string DescribeRegisters();

// All of them, in that order.
Bytes ReadRegisters(const RegisterHomes& homes);
// The packet for those. A gdb that cannot read the description assumes all but the upper halves of the AVX registers.
std::string RegistersForGdb(ByteView all, bool reads_xml);
// A write to one that a thread cannot change is ignored.
void WriteRegister(const RegisterHomes& homes, std::size_t number, ByteView value);

}  // namespace tine
