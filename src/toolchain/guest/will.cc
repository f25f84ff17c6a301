#include "toolchain/guest/will.h"

#include <algorithm>

#include "toolchain/guest/cookie_readers.h"
#include "toolchain/guest/linux/descriptors.h"
#include "toolchain/guest/linux/mappings.h"
#include "toolchain/guest/linux/protections.h"
#include "toolchain/guest/locales.h"
#include "toolchain/guest/malloc.h"
#include "toolchain/guest/task.h"
#include "toolchain/guest/thread_keys.h"

namespace tine::guest {
namespace {

// After any late writes. Followed by those lists, in order, with the bytes of each former stream after their list, and
// then the value.
struct Header {
  std::int64_t allocated_bytes = 0;
  std::uint64_t kept_blocks = 0;
  std::uint64_t scraps = 0;
  std::uint64_t freed = 0;
  std::uint64_t exit_handlers = 0;
  std::uint64_t former_streams = 0;
  std::uint64_t files = 0;
  std::uint64_t formats = 0;
  std::uint64_t locales = 0;
  std::uint64_t thread_keys = 0;
  std::uint64_t descriptors = 0;
  std::uint64_t refills = 0;
  std::uint64_t readers = 0;
  std::uint64_t unmapped = 0;
  std::uint64_t mappings = 0;
  std::uint64_t protections = 0;
};

template <class T>
void Append(PrivateVector<char>& message, std::span<const T> items) {
  const auto* bytes = reinterpret_cast<const char*>(items.data());
  message.insert(message.end(), bytes, bytes + items.size_bytes());
}

template <class T>
std::span<const T> Consume(std::span<const char>& message, std::uint64_t count) {
  const std::span items(reinterpret_cast<const T*>(message.data()), count);
  message = message.subspan(items.size_bytes());
  return items;
}

Legacy FinishHeap() {
  if (!task.origin->keeps_heap || !task.heap.used()) {
    Legacy nothing = {.unused = Ranges(PrivateMemory())};
    if (!task.heap.slice().empty()) nothing.unused.push_back(task.heap.slice());
    return nothing;
  }
  if (task.forks.made()) {
    for (auto& [first_child, fork] : *task.forks) task.heap.space().TakeBack(fork.loan, fork.joined, fork.count);
  }
  return task.heap.Finish();
}

std::span<const Address> SortedFrees() {
  if (!task.freed_inherited.made()) return {};
  PrivateVector<Address>& freed = *task.freed_inherited;
  std::ranges::sort(freed);
  if (const auto twice = std::ranges::adjacent_find(freed); twice != freed.end()) FailBadFree(*twice);
  return freed;
}

// What the child did to state that its fork leaves out.
struct LibraryChanges {
  PrivateVector<StreamFile> files;
  PrivateVector<FormatChange> formats;
  PrivateVector<Address> locales;
  PrivateVector<std::uint64_t> thread_keys;

  bool empty() const { return files.empty() && formats.empty() && locales.empty() && thread_keys.empty(); }
};

LibraryChanges FindLibraryChanges() {
  const Fork& origin = *task.origin;
  if (!origin.keeps_heap) return {};
  return {ChangedStreams(origin.files, origin.moment), ChangedFormats(origin.formats, origin.moment), OwnLocales(),
          KeptThreadKeys()};
}

void AppendLateWrites(PrivateVector<char>& message, const LibraryChanges& library) {
  PrivateVector<abi::LateWrite> writes;
  for (const StreamFile& file : library.files) ListLateWrites(file, task.origin->files, writes);
  for (const FormatChange& change : library.formats) ListLateWrites(change, task.origin->formats, writes);
  if (writes.empty()) return;
  const abi::LateWritesHeader header = {.count = writes.size()};
  Append(message, std::span(&header, 1));
  Append<abi::LateWrite>(message, writes);
}

void SkipLateWrites(std::span<const char>& message) {
  if (reinterpret_cast<const abi::LateWritesHeader*>(message.data())->tag != abi::LateWritesHeader::kTag) return;
  Consume<abi::LateWrite>(message, Consume<abi::LateWritesHeader>(message, 1).front().count);
}

// What the parent must know of the child's files, because memory that refers to them comes with the join.
struct FileChanges {
  PrivateVector<Range> descriptors;
  PrivateVector<Refill> refills;
  PrivateVector<Address> readers;
  PrivateVector<Range> unmapped;
  PrivateVector<LeftMapping> mappings;
  PrivateVector<Protection> protections = ProtectionsLeft();

  bool empty() const {
    return descriptors.empty() && refills.empty() && readers.empty() && unmapped.empty() && mappings.empty() &&
           protections.empty();
  }
};

FileChanges FindFileChanges() {
  if (!task.origin->keeps_heap) return {.descriptors = DescriptorsLeftOpen(), .readers = MovedReaders()};
  return {DescriptorsLeftOpen(), RefilledBuffers(), MovedReaders(),
          task.unmapped_inherited.made() ? *task.unmapped_inherited : PrivateVector<Range>(), MappingsLeft()};
}

bool HasAnythingToLeave() {
  return task.origin->keeps_heap &&
         (task.heap.used() || task.freed_inherited.made() || task.former_streams.made() || task.exit_handlers.made());
}

}  // namespace

std::optional<WrittenWill> WriteWill(std::span<const char> value) {
  const LibraryChanges library = FindLibraryChanges();
  const FileChanges files = FindFileChanges();
  if (value.empty() && library.empty() && files.empty() && !HasAnythingToLeave()) return std::nullopt;
  const std::span<const Address> freed = SortedFrees();
  std::span<const FormerStream> streams;
  if (task.former_streams.made()) streams = *task.former_streams;
  std::span<const ExitHandler> handlers;
  if (task.origin->keeps_heap && task.exit_handlers.made()) handlers = *task.exit_handlers;
  Legacy legacy = FinishHeap();
  WrittenWill will = {.unused = std::move(legacy.unused), .picks = std::move(legacy.picks)};
  if (value.empty() && freed.empty() && streams.empty() && handlers.empty() && library.empty() && files.empty() &&
      legacy.kept_blocks.empty())
    return will;

  const Header header = {
      .allocated_bytes = legacy.kept_blocks.empty() ? 0 : task.origin->heap_budget_bytes - task.heap.budget_bytes(),
      .kept_blocks = legacy.kept_blocks.size(),
      .scraps = legacy.scraps.size(),
      .freed = freed.size(),
      .exit_handlers = handlers.size(),
      .former_streams = streams.size(),
      .files = library.files.size(),
      .formats = library.formats.size(),
      .locales = library.locales.size(),
      .thread_keys = library.thread_keys.size(),
      .descriptors = files.descriptors.size(),
      .refills = files.refills.size(),
      .readers = files.readers.size(),
      .unmapped = files.unmapped.size(),
      .mappings = files.mappings.size(),
      .protections = files.protections.size()};
  AppendLateWrites(will.message, library);
  Append(will.message, std::span(&header, 1));
  Append<Range>(will.message, legacy.kept_blocks);
  Append<Range>(will.message, legacy.scraps);
  Append(will.message, freed);
  Append(will.message, handlers);
  Append(will.message, streams);
  for (const FormerStream& stream : streams) {
    for (const Range part : stream.parts)
      Append(will.message, std::span(reinterpret_cast<const char*>(part.begin), part.size()));
  }
  Append<StreamFile>(will.message, library.files);
  Append<FormatChange>(will.message, library.formats);
  Append<Address>(will.message, library.locales);
  Append<std::uint64_t>(will.message, library.thread_keys);
  Append<Range>(will.message, files.descriptors);
  Append<Refill>(will.message, files.refills);
  Append<Address>(will.message, files.readers);
  Append<Range>(will.message, files.unmapped);
  Append<LeftMapping>(will.message, files.mappings);
  Append<Protection>(will.message, files.protections);
  Append(will.message, value);
  return will;
}

std::span<const char> ExecuteWill(Fork& fork, std::span<const char> message, const BorrowedObjects& borrowed) {
  SkipLateWrites(message);
  const Header header = Consume<Header>(message, 1).front();
  const auto kept_blocks = Consume<Range>(message, header.kept_blocks);
  task.heap.space().Adopt(kept_blocks, Consume<Range>(message, header.scraps));
  task.heap.Charge(header.allocated_bytes);
  const auto freed = Consume<Address>(message, header.freed);
  for (const ExitHandler& handler : Consume<ExitHandler>(message, header.exit_handlers))
    task.exit_handlers->push_back(handler);
  for (const FormerStream& stream : Consume<FormerStream>(message, header.former_streams)) {
    ReplaceStream(stream, Consume<char>(message, stream.size_bytes()));
  }
  for (const StreamFile& file : Consume<StreamFile>(message, header.files)) AdoptStream(file, fork.files, fork.moment);
  for (const FormatChange& change : Consume<FormatChange>(message, header.formats))
    AdoptFormat(change, fork.formats, fork.moment);
  for (const Address locale : Consume<Address>(message, header.locales)) AdoptLocale(locale);
  for (const std::uint64_t key : Consume<std::uint64_t>(message, header.thread_keys)) AdoptThreadKey(key);
  for (const Range numbers : Consume<Range>(message, header.descriptors)) AdoptDescriptorsLeftOpen(numbers);
  for (const Refill& refill : Consume<Refill>(message, header.refills)) AdoptRefill(refill);
  for (const Address reader : Consume<Address>(message, header.readers)) AdoptMovedReader(reader);
  for (const Range pages : Consume<Range>(message, header.unmapped)) ForgetMappings(pages);
  for (const LeftMapping& mapping : Consume<LeftMapping>(message, header.mappings)) AdoptMapping(mapping, fork.moment);
  for (const Protection& protection : Consume<Protection>(message, header.protections)) SetProtection(protection);
  for (const Address object : freed) borrowed.CheckNotIn(object);
  for (const Address object : freed) FreeForChild(object);
  return message;
}

}  // namespace tine::guest
