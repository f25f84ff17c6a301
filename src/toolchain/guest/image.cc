#include "toolchain/guest/image.h"

#include <unistd.h>

#include <algorithm>

#include "toolchain/guest/gate.h"
#include "toolchain/guest/heap/range_set.h"
#include "toolchain/guest/linux/protections.h"
#include "toolchain/guest/private_memory.h"
#include "toolchain/guest/task.h"

extern "C" const Elf64_Ehdr __ehdr_start;
extern "C" char __tine_constants_end[], __tine_library_delete_begin[], __tine_library_delete_end[];
extern "C" char __tine_private_begin[], __tine_private_end[], _end[];
extern "C" char __tine_thread_locals_begin[], __tine_thread_locals_end[];

namespace tine::guest {
namespace {

constinit Address librarys_break = 0;

}  // namespace

std::span<const Elf64_Phdr> ProgramHeaders() {
  return {reinterpret_cast<const Elf64_Phdr*>(AddressOf(&__ehdr_start) + __ehdr_start.e_phoff), __ehdr_start.e_phnum};
}

Range Constants() { return {AddressOf(&__ehdr_start), AddressOf(__tine_constants_end)}; }

Range LibraryData() { return {AddressOf(__tine_private_begin), AddressOf(__tine_private_end)}; }

bool IsVariable(Address address) {
  const std::uint64_t depth = (address - abi::StackAt(0).begin) / abi::kStackSpacing;
  return Range{AddressOf(__tine_private_begin), AddressOf(_end)}.Contains(address) ||
         (abi::kHeap.Contains(address) && !IsUnusedHeap(address)) ||
         (depth <= DepthInRun() && abi::StackAt(depth).Contains(address));
}

Range ProgramThreadLocals() {
  const Elf64_Phdr& segment = *std::ranges::find(ProgramHeaders(), Elf64_Word{PT_TLS}, &Elf64_Phdr::p_type);
  // The symbols are in the segment, of which the live variables are a copy that ends at the thread pointer.
  const Address copy = AddressOf(__builtin_thread_pointer()) - RoundUp(segment.p_memsz, segment.p_align);
  return {copy + (AddressOf(__tine_thread_locals_begin) - segment.p_vaddr),
          copy + (AddressOf(__tine_thread_locals_end) - segment.p_vaddr)};
}

Range ThreadSpecificValues() {
  // glibc's struct pthread, from specific_1stblock to the end of specific.
  const Address thread = AddressOf(__builtin_thread_pointer());
  return {thread + 0x310, thread + 0x610};
}

Range ProgramBreakArea() { return {librarys_break, kBreakArea.end}; }
void NoteLibrarysBreak() { librarys_break = AddressOf(sbrk(0)); }

bool IsLibraryDelete(Address function) {
  return Range{AddressOf(__tine_library_delete_begin), AddressOf(__tine_library_delete_end)}.Contains(function);
}

}  // namespace tine::guest
