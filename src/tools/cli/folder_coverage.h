// The summed coverage of an --out folder that holds the tests of several runs.
#pragma once

#include "data/store/blob.h"
#include "tools/cli/receipt.h"

namespace tine {

struct FolderCoverage {
  // Adds up the coverage files that `receipt` marks as summed, and that are still as it has them.
  static Result<FolderCoverage> Sum(const std::filesystem::path& folder, const Receipt& receipt, BlobSink& sink);

  FileRef sum;
  std::size_t test_count = 0;  // That have any.
};

}  // namespace tine
