// Rule 17 of the contract: an aborted run keeps all that had finished.
#pragma once

#include <memory>

#include "runs/run/record_builder.h"

namespace tine {

// Children of the root, by number: [first, end).
struct ChildRange {
  std::uint32_t first = 0;
  std::uint32_t end = 0;
  TINE_FIELDS(first, end)
};

// What a run whose root will never end has to show, beyond what the root has published.
struct Salvage {
  struct Child {
    TaskId task;
    bool was_joined = false;
    std::optional<std::string> failure;
    std::vector<TextPiece> text;  // That which has not been published.
    std::map<std::string, OutputFile> files;
    std::map<std::string, OutputFile> appended;  // To files that may not be kept, so it counts as text.
    TextPosition published;                      // Of `text`, after all: by an earlier lead.
    bool lacks_text = false;                     // Some that was published has been dropped.
    std::optional<TestEnd> test;
  };

  std::vector<Child> ended;  // Of two that have a file of one name, the first keeps it.
  std::vector<Leftover> unfinished;
  std::map<std::string, OutputFile> files_of_unfinished;  // What tests that were running had written.
  std::unique_ptr<BlobSource> blobs;
  PackedFiles packed;
  std::optional<std::uint64_t> most_text_bytes;  // A child that has more keeps only its files.
  std::vector<ChildRange> dropped;               // The root gave up their forks. In order.
  std::uint32_t forked = 0;                      // How many children the root is known to have forked.
  std::optional<std::uint32_t> ever_forked;      // With those that it abandoned, and under earlier leads.
};

// Whether the task leaves more than its parent's join publishes: it made or appended to a file, or its text goes to
// one.
bool WritesToFiles(const TaskResult& result);

// Adds each child whole, or else names it as unfinished: if some of its data cannot be had, or if that would take the
// sum past half of `free_bytes`. An error is one of `sink`, to which `published` must also write.
Result<RunRecord> RecordWithSalvage(RecordBuilder published, const Error& why, const Salvage& salvage,
                                    std::uint64_t free_bytes, BlobSink& sink);

}  // namespace tine
