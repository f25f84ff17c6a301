#include "toolchain/guest/linux/mappings.h"
#include "toolchain/guest/linux/unstored_bytes.h"

#include <algorithm>
#include <atomic>
#include <cstring>

#include "toolchain/guest/exit.h"
#include "toolchain/guest/gate.h"
#include "toolchain/guest/linux/attributes.h"
#include "toolchain/guest/linux/descriptors.h"
#include "toolchain/guest/linux/protections.h"
#include "toolchain/guest/linux/scratch_files.h"
#include "toolchain/guest/task.h"

namespace tine::guest {
namespace {

constinit Lazy<PrivateMap<Address, Mapping>> mappings;  // By first page. They do not overlap.

// Outputs that lack stores which this task could see in an inherited mapping, until it unmapped that.
constinit Lazy<PrivateSet<PrivateString>> lacking_stores;

constinit abi::Array<abi::MappedOutput> mapped_outputs asm("__tine_mapped_outputs") = {};
constinit Lazy<PrivateVector<abi::MappedOutput>> mapped_output_entries;

bool WritesOutput(const Mapping& mapping) { return mapping.writes_file() && mapping.file.is_output(); }

// Calls `change`, which may change `mappings`. The node may read `mapped_outputs` at any instruction.
void ChangeMappings(bool concerns_outputs, const auto& change) {
  if (!concerns_outputs) return change();
  const auto publish = [](auto& field, std::uint64_t value) {
    std::atomic_signal_fence(std::memory_order_seq_cst);
    *static_cast<volatile std::uint64_t*>(&field) = value;
    std::atomic_signal_fence(std::memory_order_seq_cst);
  };
  publish(mapped_outputs.size, 0);
  change();
  mapped_output_entries->clear();
  for (const auto& [begin, mapping] : *mappings) {
    if (!WritesOutput(mapping)) continue;
    mapped_output_entries->push_back(
        {ArrayOf(StoredNameOf(mapping.file.path)), {begin, mapping.pages.size()}, mapping.offset});
  }
  publish(mapped_outputs.address, AddressOf(mapped_output_entries->data()));
  publish(mapped_outputs.size, mapped_output_entries->size());
}

void Erase(const Mapping& mapping) {
  ChangeMappings(WritesOutput(mapping), [&] { mappings->erase(mapping.pages.begin); });
}

Range Common(Range a, Range b) { return {std::max(a.begin, b.begin), std::min(a.end, b.end)}; }

char* BytesAt(const Mapping& mapping, std::uint64_t offset) {
  return reinterpret_cast<char*>(mapping.pages.begin + (offset - mapping.offset));
}

// Calls `visit` with the offset and the bytes of each piece of the mapping that is not as in its file.
void ForEachChange(const Mapping& mapping, auto visit) {
  const abi::Buffer name = ArrayOf(StoredNameOf(mapping.file.path));
  const Range offsets = Common(mapping.part_of_file(), {0, mapping.file.Size()});
  const Unprotected unprotected(mapping.pages);
  PrivateVector<char> stored(abi::kBlockBytes);
  for (std::uint64_t offset = offsets.begin; offset < offsets.end; offset += stored.size()) {
    const std::span piece(BytesAt(mapping, offset), std::min(stored.size(), offsets.end - offset));
    CallNode(Call::kReadFile, abi::FileAccess{name, offset, {AddressOf(stored.data()), piece.size()}});
    OverlayUnstored(StoredNameOf(mapping.file.path), offset, std::span(stored).first(piece.size()));
    if (std::memcmp(stored.data(), piece.data(), piece.size()) != 0) visit(offset, piece);
  }
}

// Only what differs is written: writing to another task's output is a conflict.
void WriteBack(const Mapping& mapping) {
  if (!mapping.writes_file()) return;
  ForEachChange(mapping, [&](std::uint64_t offset, std::span<char> piece) {
    // Stores to an inherited mapping are merged as memory.
    if (mapping.depth == task.depth) NoteScratchChanged(StoredNameOf(mapping.file.path), /*is_emptied=*/false);
    NoteWritten(mapping.file.path);
    CallNode(Call::kWriteFile, abi::FileAccess{ArrayOf(StoredNameOf(mapping.file.path)), offset, ArrayOf(piece)});
  });
}

bool IsOwn(const Mapping& mapping) { return mapping.depth == task.depth; }

// Before it is unmapped. Stores that only(...) drops must not make another task's output again.
void WriteBackLast(const Mapping& mapping) {
  const bool is_dropped = !IsOwn(mapping) && !task.origin->keeps_heap;
  if (!is_dropped || !mapping.writes_file() || !mapping.file.is_output()) return WriteBack(mapping);
  ForEachChange(mapping,
                [&](std::uint64_t, std::span<char>) { lacking_stores->emplace(StoredNameOf(mapping.file.path)); });
}

// A scratch file is never merged. So a child's mapping of one shows the parent's file only if the child left it alone.
bool ShowsOwnScratchFile(const Mapping& mapping) {
  bool same = mapping.shared && !IsUnlinked(mapping.file.path) && FindFile(mapping.file.path).kind == FileKind::kStored;
  if (same) ForEachChange(mapping, [&](std::uint64_t, std::span<char>) { same = false; });
  return same;
}

void Insert(const Mapping& mapping) {
  const auto old = mappings->find(mapping.pages.begin);
  ChangeMappings(WritesOutput(mapping) || (old != mappings->end() && WritesOutput(old->second)),
                 [&] { mappings->insert_or_assign(mapping.pages.begin, mapping); });
}

void KeepPart(Mapping mapping, Range pages) {
  if (pages.empty()) return;
  mapping.offset += pages.begin - mapping.pages.begin;
  mapping.pages = pages;
  Insert(mapping);
}

}  // namespace

bool HasMappings() { return mappings.made() && !mappings->empty(); }

PrivateVector<Mapping> MappingsIn(Range pages) {
  PrivateVector<Mapping> found;
  if (!HasMappings()) return found;
  auto entry = mappings->upper_bound(pages.begin);
  if (entry != mappings->begin()) --entry;
  for (; entry != mappings->end() && entry->first < pages.end; ++entry) {
    if (!Common(entry->second.pages, pages).empty()) found.push_back(entry->second);
  }
  return found;
}

void SetMapping(const Mapping& mapping) {
  Insert(mapping);
  if (!mapping.is_shared_file()) return;
  for (const auto& [begin, other] : *mappings) {
    if (begin == mapping.pages.begin || !other.is_shared_file() || other.file.path != mapping.file.path) continue;
    if (!(mapping.writable || other.writable) || Common(mapping.part_of_file(), other.part_of_file()).empty()) continue;
    const PrivateString path = mapping.file.path;
    Erase(mapping);
    FailTask(path + " is mapped twice with MAP_SHARED, and neither mapping would show stores to the other; unmap one");
  }
}

void ForgetMappings(Range pages) {
  for (Mapping& mapping : MappingsIn(pages)) {
    WriteBackLast(mapping);
    Erase(mapping);
    if (mapping.depth < task.depth) task.unmapped_inherited->push_back(Common(mapping.pages, pages));
    KeepPart(mapping, {mapping.pages.begin, pages.begin});
    KeepPart(mapping, {pages.end, mapping.pages.end});
    RemoveUnlessOpen(mapping.file.path);
  }
}

void ReadPages(const Mapping& mapping, Range pages) {
  if (mapping.file.kind == FileKind::kZero) return;
  if (mapping.file.kind == FileKind::kMissing) {
    FailTask("madvise or mremap needs a file that a child mapped, and that ended with it: map it before the fork");
  }
  const std::span bytes(reinterpret_cast<char*>(pages.begin), pages.size());
  OpenFile(mapping.file, 0).ReadAt(mapping.offset + (pages.begin - mapping.pages.begin), bytes);
}

void FlushMappings() {
  if (!HasMappings()) return;
  for (const auto& [begin, mapping] : *mappings) {
    if (IsOwn(mapping)) WriteBack(mapping);
  }
}

void SyncMappings(Range pages) {
  for (Mapping& mapping : MappingsIn(pages)) {
    if (!IsOwn(mapping) || !mapping.file.is_output()) continue;
    const Range part = Common(mapping.pages, pages);
    mapping.offset += part.begin - mapping.pages.begin;
    mapping.pages = part;
    WriteBack(mapping);
  }
}

bool IsMapped(const PrivateString& path) {
  return HasMappings() &&
         std::ranges::any_of(*mappings, [&](const auto& entry) { return entry.second.file.path == path; });
}

bool IsMappedToWrite(const PrivateString& path) {
  const auto writes_it = [&](const auto& entry) {
    return entry.second.may_write_file() && entry.second.file.path == path;
  };
  return HasMappings() && std::ranges::any_of(*mappings, writes_it);
}

void RedirectMappings(const File& from, const File& file) {
  if (!HasMappings()) return;
  for (auto& [begin, mapping] : *mappings) {
    if (!mapping.file.GoesWith(from)) continue;
    // No join will take this task's stores to the parent's mapping, so it delivers them itself.
    if (file.is_output() && mapping.may_write_file() && !task.is_root() && !task.origin->keeps_heap)
      mapping.depth = task.depth;
    ChangeMappings(mapping.shared && mapping.writable, [&] { mapping.file = file; });
  }
}

void CheckNotShared(std::string_view name, Range changed_offsets) {
  if (!HasMappings()) return;
  for (const auto& [begin, mapping] : *mappings) {
    if (!mapping.is_shared_file() || StoredNameOf(mapping.file.path) != name) continue;
    if (Common(mapping.part_of_file(), changed_offsets).empty()) continue;
    FailTask(PrivateString(name) + " was changed while it was mapped with MAP_SHARED; unmap it first");
  }
}

void OverlaySharedMappings(std::string_view name, std::uint64_t offset, std::span<char> bytes) {
  if (lacking_stores.made() && lacking_stores->contains(name)) {
    FailTask(PrivateString(name) +
             " lacks the stores to an inherited mapping of it, which has been unmapped: read it first");
  }
  if (!HasMappings()) return;
  for (const auto& [begin, mapping] : *mappings) {
    if (!mapping.writes_file() || StoredNameOf(mapping.file.path) != name) continue;
    const Range offsets = Common(mapping.part_of_file(), {offset, offset + bytes.size()});
    const Unprotected unprotected(mapping.pages);
    if (!offsets.empty()) std::memmove(&bytes[offsets.begin - offset], BytesAt(mapping, offsets.begin), offsets.size());
  }
}

PrivateVector<LeftMapping> MappingsLeft() {
  PrivateVector<LeftMapping> all;
  if (!HasMappings()) return all;
  for (const auto& [begin, mapping] : *mappings) {
    if (mapping.depth != task.depth) continue;
    LeftMapping& left = all.emplace_back();
    static_cast<MappingPlace&>(left) = mapping;
    left.kind = mapping.file.kind;
    left.input = mapping.file.input;
    mapping.file.path.copy(left.path.data(), left.path.size() - 1);
  }
  return all;
}

void AdoptMapping(const LeftMapping& left, Moment forked) {
  Mapping mapping = {left, {left.kind, left.path.data(), left.input}, task.depth};
  const bool is_scratch = left.kind == FileKind::kStored && StoredNameOf(mapping.file.path).starts_with('/');
  if (is_scratch && !ShowsOwnScratchFile(mapping)) {
    if (mapping.writes_file() && left.opened < forked) {
      FailTask("a child left " + mapping.file.path +
               " mapped with MAP_SHARED, and stores there cannot reach its parent's file: map all of it before the "
               "fork, or unmap it in the child");
    }
    mapping.file = {};
  }
  mapping.opened = NextMoment();
  SetMapping(mapping);
}

}  // namespace tine::guest
