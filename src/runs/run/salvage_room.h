// How much of the disk an aborted run's children may take.
#pragma once

#include <functional>

#include "runs/run/salvage.h"

namespace tine {

// How the reason of a child that was left out begins. It is stored, so it must not change.
inline constexpr std::string_view kChildNotKept = "it had ended, but ";

struct SalvageRoom {
  std::uint64_t free_bytes = 0;
  // By the number of its first try. A saved child may have been shown, so no limit of room applies to it.
  std::function<bool(std::uint32_t child)> is_saved;
};

// As in salvage.h, where no child counts as saved.
Result<RunRecord> RecordWithSalvage(RecordBuilder published, const Error& why, const Salvage& salvage,
                                    const SalvageRoom& room, BlobSink& sink);

}  // namespace tine
