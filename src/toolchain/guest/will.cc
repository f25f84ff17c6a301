#include "toolchain/guest/will.h"

#include <algorithm>

#include "toolchain/guest/buffered_writers.h"
#include "toolchain/guest/file_buffers.h"
#include "toolchain/guest/file_moves.h"
#include "toolchain/guest/linux/descriptors.h"
#include "toolchain/guest/linux/disputed_names.h"
#include "toolchain/guest/linux/file_ages.h"
#include "toolchain/guest/linux/mapped_pages.h"
#include "toolchain/guest/linux/mappings.h"
#include "toolchain/guest/linux/name_changes.h"
#include "toolchain/guest/linux/pipes.h"
#include "toolchain/guest/linux/protections.h"
#include "toolchain/guest/linux/scratch_files.h"
#include "toolchain/guest/linux/user_folder.h"
#include "toolchain/guest/locales.h"
#include "toolchain/guest/malloc.h"
#include "toolchain/guest/reseeding.h"
#include "toolchain/guest/skip/skipping.h"
#include "toolchain/guest/task.h"
#include "toolchain/guest/thread_keys.h"
#include "toolchain/guest/will_items.h"

namespace tine::guest {
namespace {

// Followed by WriteWill's lists unless the child failed, the TreeChanges, and then the value.
struct Header {
  std::int64_t allocated_bytes = 0;
  std::int64_t break_growth_bytes = 0;  // Part of those.
  RandomnessUsed randomness;
  std::uint32_t has_failed = 0;
  std::uint32_t has_destroyed_model = 0;
};

// What a child leaves even if it fails, since none of it refers to memory.
struct TreeChanges {
  PrivateVector<Moment> broken = BrokenWriters();
  PrivateVector<Moment> renamed = RenamedScratchFiles();
  PrivateVector<ScratchChange> scratch = ScratchChanges();
  PrivateVector<char> uses = NameUses();
  PrivateVector<char> names = NameChanges();
  PrivateVector<char> copies = CopiesOfUsersFiles();
  PrivateVector<char> pipes = PipeChanges();
  PrivateVector<char> dates = NewDates();

  bool empty() const {
    return broken.empty() && renamed.empty() && scratch.empty() && uses.empty() && names.empty() && copies.empty() &&
           pipes.empty() && dates.empty();
  }

  void AppendTo(PrivateVector<char>& message) const {
    AppendList<Moment>(message, broken);
    AppendList<Moment>(message, renamed);
    AppendList<ScratchChange>(message, scratch);
    for (const auto* records : {&uses, &names, &copies, &pipes, &dates})
      AppendText(message, std::string_view(*records));
  }

  static void Adopt(std::span<const char>& message, Moment forked) {
    AdoptBrokenWriters(ConsumeList<Moment>(message));
    for (const Moment made : ConsumeList<Moment>(message)) AdoptScratchRename(made, forked);
    for (const ScratchChange& change : ConsumeList<ScratchChange>(message)) AdoptScratchChange(change, forked);
    AdoptNameUses(ConsumeText(message), forked);
    AdoptNameChanges(ConsumeText(message), forked);
    AdoptCopiesOfUsersFiles(ConsumeText(message));
    AdoptPipeChanges(ConsumeText(message));
    AdoptDates(ConsumeText(message));
  }
};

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
  PrivateVector<FileBufferChange> file_buffers;
  PrivateVector<Address> locales;
  PrivateVector<std::uint64_t> thread_keys;
  bool has_destroyed_model = false;
  std::optional<RandomnessUsed> randomness = RandomnessForParent();

  bool empty() const {
    return file_buffers.empty() && locales.empty() && thread_keys.empty() && !has_destroyed_model && !randomness;
  }
};

LibraryChanges FindLibraryChanges() {
  const Fork& origin = *task.origin;
  if (!origin.keeps_heap) return {};
  return {FileBufferChanges(), OwnLocales(), KeptThreadKeys(), task.has_destroyed_model};
}

// What the parent must know of the child's files: memory that refers to them comes with the join, and the node merges
// only outputs.
struct FileChanges {
  PrivateVector<Range> descriptors;
  PrivateVector<FileMove> moves;
  PrivateVector<Range> unmapped;
  PrivateVector<LeftMapping> mappings;
  PrivateVector<Range> unmapped_pages;
  PrivateVector<MappedPages> mapped_pages;
  PrivateVector<Protection> protections = ProtectionsLeft();
  TreeChanges tree;

  bool empty() const {
    return descriptors.empty() && moves.empty() && unmapped.empty() && mappings.empty() && unmapped_pages.empty() &&
           mapped_pages.empty() && protections.empty() && tree.empty();
  }
};

FileChanges FindFileChanges() {
  if (!task.origin->keeps_heap) return {.descriptors = DescriptorsLeftOpen(), .moves = FileMoves()};
  const auto all = [](auto& ranges) { return ranges.made() ? *ranges : PrivateVector<Range>(); };
  return {DescriptorsLeftOpen(),    FileMoves(),      all(task.unmapped_inherited), MappingsLeft(),
          all(task.unmapped_pages), MappedPagesLeft()};
}

bool HasAnythingToLeave() {
  return task.origin->keeps_heap &&
         (task.heap.used() || task.freed_inherited.made() || task.exit_handlers.made() || task.break_growth_bytes != 0);
}

}  // namespace

std::optional<WrittenWill> WriteWill(std::span<const char> value) {
  const LibraryChanges library = FindLibraryChanges();
  const FileChanges files = FindFileChanges();
  if (value.empty() && library.empty() && files.empty() && !HasAnythingToLeave()) return std::nullopt;
  const std::span<const Address> freed = SortedFrees();
  std::span<const ExitHandler> handlers;
  if (task.origin->keeps_heap && task.exit_handlers.made()) handlers = *task.exit_handlers;
  Legacy legacy = FinishHeap();
  WrittenWill will = {.unused = std::move(legacy.unused), .picks = std::move(legacy.picks)};
  const Ranges opened = task.opened_heap.made() ? task.opened_heap->ToVector() : Ranges(PrivateMemory());
  const std::int64_t break_growth_bytes = task.origin->keeps_heap ? task.break_growth_bytes : 0;
  if (value.empty() && freed.empty() && break_growth_bytes == 0 && opened.empty() && handlers.empty() &&
      library.empty() && files.empty() && legacy.kept_blocks.empty())
    return will;

  const Header header = {.allocated_bytes = legacy.kept_blocks.empty()
                                                ? break_growth_bytes
                                                : task.origin->heap_budget_bytes - task.heap.budget_bytes(),
                         .break_growth_bytes = break_growth_bytes,
                         .randomness = library.randomness.value_or(RandomnessUsed()),
                         .has_destroyed_model = library.has_destroyed_model ? 1U : 0U};
  Append(will.message, std::span(&header, 1));
  AppendList<Range>(will.message, opened);
  AppendList<Range>(will.message, legacy.kept_blocks);
  AppendList<Range>(will.message, legacy.scraps);
  AppendList(will.message, freed);
  AppendList(will.message, handlers);
  AppendList<FileBufferChange>(will.message, library.file_buffers);
  AppendList<Address>(will.message, library.locales);
  AppendList<std::uint64_t>(will.message, library.thread_keys);
  AppendList<Range>(will.message, files.descriptors);
  AppendList<FileMove>(will.message, files.moves);
  AppendList<Range>(will.message, files.unmapped);
  AppendList<LeftMapping>(will.message, files.mappings);
  AppendList<Range>(will.message, files.unmapped_pages);
  AppendList<MappedPages>(will.message, files.mapped_pages);
  AppendList<Protection>(will.message, files.protections);
  files.tree.AppendTo(will.message);
  Append(will.message, value);
  return will;
}

PrivateVector<char> WriteWillOfFailure() {
  PrivateVector<char> message;
  const TreeChanges tree;
  if (tree.empty()) return message;
  const Header header = {.has_failed = 1};
  Append(message, std::span(&header, 1));
  tree.AppendTo(message);
  return message;
}

void OpenChildsHeap(std::span<const char> message) {
  if (Consume<Header>(message, 1).front().has_failed != 0) return;
  for (const Range pages : ConsumeList<Range>(message)) OpenHeap(pages);
}

std::span<const char> ExecuteWill(Fork& fork, std::span<const char> message, const BorrowedObjects& borrowed) {
  const Header header = Consume<Header>(message, 1).front();
  if (header.has_failed != 0) {
    TreeChanges::Adopt(message, fork.moment);
    return {};
  }
  ConsumeList<Range>(message);  // OpenChildsHeap's.
  const auto kept_blocks = ConsumeList<Range>(message);
  task.heap.space().Adopt(kept_blocks, ConsumeList<Range>(message));
  AdoptRandomness(header.randomness);
  if (header.has_destroyed_model != 0) AdoptEndOfModel();
  task.heap.Charge(header.allocated_bytes);
  task.break_growth_bytes += header.break_growth_bytes;
  const auto freed = ConsumeList<Address>(message);
  for (const ExitHandler& handler : ConsumeList<ExitHandler>(message)) task.exit_handlers->push_back(handler);
  for (const auto& change : ConsumeList<FileBufferChange>(message)) AdoptFileBuffer(change);
  for (const Address locale : ConsumeList<Address>(message)) AdoptLocale(locale);
  for (const std::uint64_t key : ConsumeList<std::uint64_t>(message)) AdoptThreadKey(key);
  for (const Range numbers : ConsumeList<Range>(message)) AdoptDescriptorsLeftOpen(numbers);
  for (const FileMove& move : ConsumeList<FileMove>(message)) AdoptMove(move);
  for (const Range pages : ConsumeList<Range>(message)) ForgetMappings(pages);
  for (const LeftMapping& mapping : ConsumeList<LeftMapping>(message)) AdoptMapping(mapping, fork.moment);
  for (const Range pages : ConsumeList<Range>(message)) RemoveMappedPages(pages);
  for (const MappedPages& mapped : ConsumeList<MappedPages>(message)) AddMappedPages(mapped);
  for (const Protection& protection : ConsumeList<Protection>(message)) SetProtection(protection);
  TreeChanges::Adopt(message, fork.moment);
  for (const Address object : freed) borrowed.CheckNotIn(object);
  for (const Address object : freed) FreeForChild(object);
  return message;
}

}  // namespace tine::guest
