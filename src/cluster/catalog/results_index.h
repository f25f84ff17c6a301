// A run's results may name a million files. Then they begin with an index, by which a reader can leave most of those
// out. docs/formats/catalog.md has the layout.
#pragma once

#include "cluster/catalog/run_entry.h"

namespace tine {

// With an index, if that is worth having. An import is matched with its run by these bytes, so they must never change.
Bytes EncodeResults(const SavedResults& results);

// Like SavedResults::Load, but the record may lack any file that is empty or in a pack, or has another's contents.
Result<SavedResults> LoadResultsOutline(BlobSource& source, const FileRef& file);
// Likewise, but it may lack any file whose name does not start with `prefix`, and all makers.
Result<SavedResults> LoadResultsUnder(BlobSource& source, const FileRef& file, std::string_view prefix);

// All of them. kBadInput if their index, by which holders and readers will go, disagrees.
Result<SavedResults> LoadAndCheckResults(BlobSource& source, const FileRef& file);

}  // namespace tine
