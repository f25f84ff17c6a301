// Where children share memory irregularly, saying which bytes each wrote takes nearly as much as the bytes do. Such
// patches reach the parent closed, and other nodes compare them. The parent opens only those that it is not assured of.
#pragma once

#include "data/workspace/patch.h"
#include "data/workspace/write_log.h"

namespace tine {

// Asks whether the outlines of some closed patches share no byte in one section. Any node can answer.
struct PatchComparison {
  SectionIndex section{};
  std::vector<Ref> outlines;
  TINE_FIELDS(section, outlines)

  Result<bool> AreApart(BlobSource& source) const;
};

// Those that a task has merged and not opened.
class ClosedPatches {
 public:
  struct Write {
    WriteLog::Stamp stamp;
    Patch patch;
  };

  void Add(const Patch& patch, const WriteLog::Stamp& stamp);
  void Clear() { sections_.clear(); }
  bool empty() const { return sections_.empty(); }

  bool Touch(SectionIndex section, Blocks blocks) const;
  // The first from `section` on that they may touch.
  SectionIndex NextSection(SectionIndex section) const;
  // Removes all that have a part in the section, and returns them.
  std::vector<Write> Take(SectionIndex section);
  // If all of these hold, the `incoming` share no byte with each other or with those here.
  std::vector<PatchComparison> ComparisonsFor(std::span<const Patch* const> incoming) const;

 private:
  struct InSection {
    Blocks blocks = 0;  // At least theirs.
    std::vector<std::shared_ptr<const Write>> writes;
  };

  std::map<SectionIndex, InSection> sections_;
};

}  // namespace tine
