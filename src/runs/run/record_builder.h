#pragma once

#include <stop_token>

#include "execute/task/spec.h"
#include "runs/run/outputs.h"

namespace tine {

// Turns what the root task gives into a RunRecord. The record's files are written to `sink`, so that they outlive the
// run's cache, which `source` reads. The caller fills in the stats.
class RecordBuilder {
 public:
  RecordBuilder(BlobSource& source, BlobSink& sink);

  // The record of a run whose root has ended. Its hashes depend on nothing but `root`. A sparse file takes its task no
  // time, and may take minutes here; so this gives kCancelled soon after `stop`.
  static Result<RunRecord> ForAnswer(const TaskResult& root, BlobSource& blobs, BlobSink& sink,
                                     const std::stop_token& stop = {}, PackedFiles packed = {},
                                     const JobSpec& job = {});

  // kUnavailable if its output hash is no longer that of its fields.
  static Result<> CheckIntact(const RunRecord& record);

  // Adds what the root has published, and shows its text to `visit`, if there is one.
  Result<> Add(const Transcript& addition, const TextVisitor& visit = {});
  // All that has been added, for a run that is going on, aborted or refused. More can be added afterwards.
  Result<RunRecord> SoFar(RunStatus status, std::string reason = {}) const;

 private:
  Result<> AddText(const TextPiece& piece, const TextVisitor& visit);

  BlobSource& source_;
  FileWriter stdout_text_;
  FileWriter stderr_text_;
  FileWriter text_spans_;
  FileWriter steps_;
  FileWriter names_;
  TextSpan open_span_;  // Not yet in `text_spans_`, since the next piece may extend it.
  std::uint64_t step_count_ = 0;
  std::uint64_t failed_step_count_ = 0;
  Hash steps_chain_;
  std::vector<Warning> warnings_;
};

}  // namespace tine
