// A scratch file that a child renames into /out is published. If the child kept everything, the descriptors and
// mappings that its parent has on that file go with it at the join, as they would on Linux. These take the node's
// names.
#pragma once

#include <span>
#include <string_view>

#include "toolchain/guest/linux/descriptors.h"
#include "toolchain/guest/moment.h"
#include "toolchain/guest/private_memory.h"

namespace tine::guest {

// Before any stored file is renamed, or removed.
void NotePublishing(std::string_view from, std::string_view to);
void ForgetPublished(std::string_view name);
// A scratch file is being changed by a descriptor that was opened then.
void NoteWriteToDraft(std::string_view name, Moment opened);
// Before a join.
void NoteDraftsThatTakeText(const FileEnds& ends);

// As a child starts, as it ends, and in its parent before the rest of its changes to scratch files.
void InheritPublishedFiles();
PrivateVector<char> PublishedFiles();
void AdoptPublishedFiles(std::span<const char> records, Moment forked);

}  // namespace tine::guest
