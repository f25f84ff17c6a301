// A mapping of a file is a copy on the heap. This remembers what each is a copy of.
//
// A writable shared one stands for its part of the file: reads of the file see it, and it is written back before the
// file can be seen by another task. It cannot follow a change to the file, so making one under it fails the task.
#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <string_view>

#include "toolchain/guest/heap/range_set.h"
#include "toolchain/guest/linux/file_tree.h"
#include "toolchain/guest/moment.h"

namespace tine::guest {

struct MappingPlace {
  Range pages;
  std::uint64_t offset = 0;  // In the file.
  Moment opened = {};        // Its descriptor.
  bool shared = false;
  bool may_write = false;  // Its descriptor allowed that.
  bool writable = false;
  std::array<char, 5> padding = {};  // It travels in a will.
};

// Plain anonymous memory needs none of these.
struct Mapping : MappingPlace {
  File file;                // kZero if it is anonymous, and kMissing if only the child that mapped it had the file.
  std::uint32_t depth = 0;  // Of the task that made it, or joined the one that did.

  bool is_shared_file() const { return shared && file.kind == FileKind::kStored; }
  bool may_write_file() const { return is_shared_file() && may_write; }
  bool writes_file() const { return is_shared_file() && writable; }
  Range part_of_file() const { return {offset, offset + pages.size()}; }
};

bool HasMappings();
// Copies of those that have any of these pages, in order.
PrivateVector<Mapping> MappingsIn(Range pages);
// It replaces one that begins at the same page.
void SetMapping(const Mapping& mapping);
// Writes them back first. It frees no memory.
void ForgetMappings(Range pages);

// Fills some of a mapping's pages, which are zero, from its file.
void ReadPages(const Mapping& mapping, Range pages);
// Writes back the task's own, and those of its own outputs. Stores to any other are merged or dropped as memory.
void FlushMappings();
// Writes back these pages of the task's own mappings of outputs, so that a test that is stopped keeps them.
void SyncMappings(Range pages);

bool IsMapped(const PrivateString& path);
bool IsMappedToWrite(const PrivateString& path);  // Now, or after an mprotect.
void RedirectMappings(const File& from, const File& file);

// These take the node's name for a file.
void CheckNotShared(std::string_view name, Range changed_offsets);
void OverlaySharedMappings(std::string_view name, std::uint64_t offset, std::span<char> bytes);

// For a child's will: those that it made and has not unmapped.
struct LeftMapping : MappingPlace {
  FileKind kind;
  std::uint32_t more_padding;
  Range input;
  std::array<char, 1040> path;  // Room for the longest that the node stores.
};
PrivateVector<LeftMapping> MappingsLeft();
void AdoptMapping(const LeftMapping& left, Moment forked);

}  // namespace tine::guest
