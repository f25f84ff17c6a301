#pragma once

#include "execute/task/result.h"

namespace tine {

// For a task that has passed its limit of text. Replaces the middle of its own by a line that says so, and by its first
// simulator's error. Whole, a few such texts would fill the disks that the rest of the night needs.
Result<> CutRunawayText(std::vector<TextPiece>& text, TaskBlobs& blobs);

}  // namespace tine
