#pragma once

#include <sys/mman.h>
#include <map>
#include <memory>
#include "toolchain/kernel/core/layout.h"
#include "toolchain/kernel/core/result.h"
#include "toolchain/kernel/files/inode.h"
#include "toolchain/kernel/memory/opened_code.h"

namespace tine::kernel {

// A stretch of the command's memory that is all alike.
struct Region {
  // As on x86, what can be written or run can be read.
  bool Allows(int access) const {
    return !is_past_end && (access == PROT_READ ? protection != PROT_NONE : (protection & access) != 0);
  }
  // Whether its bytes can change without a call to the kernel.
  bool MayChange() const {
    return is_shared || (protection & PROT_WRITE) != 0 || (file && file->contents.has_shared_writer());
  }
  // Whether its process may have pages of it that are in no file.
  bool MayHaveOwnPages() const { return !is_shared && was_writable; }
  void NoteRun();

  Address end = 0;
  int protection = PROT_NONE;
  bool is_shared = false;
  bool may_write = true;      // False for a shared mapping of a file that was opened only to be read.
  bool is_past_end = false;   // Of its file. Any access raises SIGBUS.
  bool was_writable = false;  // So it may differ from its file.
  bool is_forked = true;      // False after MADV_DONTFORK.
  bool has_run = false;       // The code cache may have some of it.
  InodePointer file;          // Null for private zeros.
  std::uint64_t offset = 0;
  // What the host has mapped: a descriptor, or -1; and where the file starts in that. A file may since have left its
  // image.
  int host_file = -1;
  std::uint64_t host_start = 0;
  std::shared_ptr<void> mapping;  // See Inode::mappings.
  std::shared_ptr<void> writer;   // See Contents::NoteSharedWriter.
};

// The memory of a process, or of those that share it after vfork. It is one process of the host's, and only that one
// may call the methods that change it. The kernel chooses every address, so the host's choices never show.
class AddressSpace {
 public:
  AddressSpace();
  // The same regions, for a fork.
  AddressSpace(const AddressSpace& parent);
  ~AddressSpace();

  // These take whole pages, between kUserBegin and kUserEnd.
  void Map(Address begin, Region region);
  void Unmap(Address begin, Address end);
  // The range must be mapped. EACCES if a region may not be written.
  Result<> Protect(Address begin, Address end, int protection);
  // Private pages go back to zeros, or to their file's bytes.
  void Discard(Address begin, Address end);
  // Whether a fork's child is to have those pages. The child calls the second.
  void SetForked(Address begin, Address end, bool is_forked);
  void DropUnforked();
  // From within one region, to where nothing is mapped.
  void Move(Address from, std::uint64_t size, Address to);
  // For exec, which does the first at once, and the second when it loads the next program.
  void DropWriters();
  void Clear();

  // For a checkpoint. `use` is called while the host lets all own pages be read.
  void WithOwnPagesReadable(void (*use)());
  // In a process that has nothing of the command's: maps every region again, and has `fill` write their own pages.
  void Restore(void (*fill)());

  Region* Find(Address address);
  // The part of a region that starts at that page, which must be mapped.
  Region From(Address page);
  bool IsFree(Address begin, Address end) const;
  bool IsMapped(Address begin, Address end) const;
  // The highest place for `size` bytes within those bounds. ENOMEM if there is none.
  Result<Address> FindRoom(std::uint64_t size, Address bottom = kUserBegin, Address top = kUserEnd) const;
  // How many of those bytes, from the first, allow that access.
  std::uint64_t Reach(Address address, std::uint64_t size, int access);
  // All of them; or only those that RLIMIT_DATA counts, with the stack's.
  std::uint64_t MappedBytes(bool only_data = false) const;
  const std::map<Address, Region>& regions() const { return regions_; }

  // Before the instruction at `pc` is run: opens its part of a file's code, if it has not been.
  void OpenCode(Address pc);
  const OpenedCode& opened_code() const { return opened_code_; }
  // Whether code that has run may have been unmapped or changed since the last call.
  bool TakeChangeOfCode();

  // Of all that it has to itself, and can write or run; but of its stack, only the top 1 MiB.
  std::uint64_t HashContents() const;
  // Where a file's code is, as "name+0x1234".
  std::string Describe(Address address);

  const std::uint64_t id;
  Address break_begin = 0;
  Address break_end = 0;
  Address stack_bottom = kStackTop;
  // The flags of each interrupted thread, by the address of its signal's frame. Some are undefined, so memory never
  // holds them.
  std::map<Address, std::uint64_t> hidden_flags;
  bool forbids_dump = false;
  bool has_unforked = false;
  int turn = 0;          // The futex on which its process waits.
  int host_process = 0;  // See abi::command::Space.

 private:
  using Iterator = std::map<Address, Region>::iterator;

  // The region that then starts there, or the next.
  Iterator Split(Address address);
  void CloseCode(Address begin, Address end) { has_code_changed_ |= opened_code_.Close(begin, end); }
  void Forget(Address begin, Address end);
  void Insert(Address begin, Region region);
  void MergeAround(Address begin, Address end);

  std::map<Address, Region> regions_;
  Holes spans_;  // The holes in free space: each run of regions that touch, so that FindRoom need not visit them all.
  OpenedCode opened_code_;
  bool has_code_changed_ = false;
  std::uint64_t seen_code_writes_ = 0;
};

// Null once it has been destroyed. The process then ends as soon as it has passed its turn on.
PER_PROCESS extern AddressSpace* this_space;  // NOLINT(bugprone-dynamic-static-initializers): it is constinit.
inline AddressSpace& ThisSpace() { return *this_space; }

}  // namespace tine::kernel
