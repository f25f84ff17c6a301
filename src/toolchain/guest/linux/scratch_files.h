// The bytes of a scratch file are never merged. So after joining a child that kept everything and made or changed one,
// the parent's copy is stale, and must not be read until it has been emptied. It takes the size that the child left,
// unless another task has resized it too. These take the node's names.
#pragma once

#include <optional>
#include <string_view>

#include "toolchain/guest/linux/file_tree.h"
#include "toolchain/guest/moment.h"

namespace tine::guest {

inline constexpr std::uint64_t kUnknownSize = abi::kNoFile;

inline bool IsScratch(std::string_view name) { return name.starts_with('/'); }

// These four do nothing for an output. The first three come before the change.
void NoteScratchChanged(std::string_view name, bool is_emptied);
void NoteScratchRenamed(std::string_view from, std::string_view to);
void NoteScratchRemoved(std::string_view name);
void NoteScratchGrew(std::string_view name, std::uint64_t former_size);

// Whether a new file would have taken the place of another of its name, as with O_TRUNC, and not have added to it.
void NoteScratchReplaces(std::string_view name);
bool ScratchReplaces(std::string_view name);
// What a joined child did counts as of its fork.
bool WasScratchChangedAfter(std::string_view name, Moment moment);

// For a child's will: an inherited file whose bytes it has changed. Either size may be kUnknownSize.
struct ScratchChange {
  Moment made;
  std::uint64_t was_emptied;
  std::uint64_t former_size;
  std::uint64_t size_bytes;
};
void InheritScratchFiles();
PrivateVector<ScratchChange> ScratchChanges();
void AdoptScratchChange(const ScratchChange& change, Moment forked);
// The same for those that it has renamed, each by when it was made. The parent's descriptors on one can then only be
// closed. If the parent has written it since the fork, or still could without a call, it fails.
PrivateVector<Moment> RenamedScratchFiles();
void AdoptScratchRename(Moment made, Moment forked);

// Or kUnknownSize.
std::uint64_t TrueScratchSize(std::string_view name);
// For a file that a joined child made. Children may leave more than the node has room for, so it hears of each only
// when the program looks it up, or lists its folder.
void AdoptScratchFile(std::string_view name, std::uint64_t size_bytes, bool replaces, Moment forked);
void StoreAdoptedFile(std::string_view name);
void StoreAdoptedFilesIn(std::string_view folder_and_slash);

void CheckIsNotStale(const File& file);
bool MayLackSizes();
void CheckSizeIsKnown(const File& file);
// That check is off while one of these lives.
class WithoutSizes {
 public:
  WithoutSizes();
  ~WithoutSizes();
  WithoutSizes(const WithoutSizes&) = delete;
  WithoutSizes& operator=(const WithoutSizes&) = delete;
};

}  // namespace tine::guest
