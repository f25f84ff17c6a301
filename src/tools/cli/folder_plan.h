// Tries a program's changes on a model of the user's folder as it now is, since others may have used that meanwhile.
#pragma once

#include "tools/cli/folder_changes.h"
#include "tools/cli/output_files.h"

namespace tine {

struct FolderPlan {
  // Touches nothing. Fails, and names the file, if any change cannot be made.
  // An aborted run has lost its root's files. So its plan stops at the first of them, and no child's file takes the
  // place of one that a later change might have moved.
  static Result<FolderPlan> For(const FolderChanges& changes, std::span<const Output> outputs, bool is_aborted,
                                const UserFolder& folder);

  // A file is written once, where the program first opened it, with what it held in the end.
  struct Step : FolderChange {
    const Output* output = nullptr;  // Null if the program removed the file again.
    bool is_new = false;             // No file has that name by then.
  };

  std::vector<Step> steps;                    // In order.
  std::vector<std::filesystem::path> undone;  // What a run that was cut short leaves as it was.
};

}  // namespace tine
