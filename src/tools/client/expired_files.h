// Reading the files that `tine cluster retain --files-days` has let go. journal/expiring-files.md has the reasoning.
#pragma once

#include "runs/run/manifest.h"

namespace tine {

// Gives a source that makes any blob of the run again, by executing the task that is the blob's origin.
// The root of an output file may be asked for with no origin, and then so may its other blobs. Thread-safe.
using OpenRemaker = std::function<Result<std::shared_ptr<BlobSource>>(RunId run)>;

// For a process that must execute nothing. The error says which command does.
Result<std::shared_ptr<BlobSource>> RefuseToRemake(RunId run);

// `kept`, and the manifest's expired files. The remaker is opened only when one of those is read, and a file's other
// blobs can be read only after its root, as FileReader does. Not thread-safe.
std::shared_ptr<BlobSource> WithExpiredFiles(const Manifest& manifest, std::shared_ptr<BlobSource> kept,
                                             OpenRemaker open_remaker);

// Opens a run's blobs afresh if its files have now expired. Otherwise it gives null.
using ReopenIfExpired = std::function<Result<std::shared_ptr<BlobSource>>()>;

// `first`, for a record whose files may expire while they are being read. Not thread-safe.
std::shared_ptr<BlobSource> AcrossExpiry(const RunRecord& record, std::shared_ptr<BlobSource> first,
                                         ReopenIfExpired reopen);

}  // namespace tine
