// What `tine why` found out about one failure. It is kept with the failed run, and is in no hash. See
// docs/formats/run.md.
#pragma once

#include <map>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/error.h"
#include "base/ids.h"
#include "base/task_id.h"

namespace tine {

struct Diagnosis {
  enum class Kind : std::uint8_t {
    kUnknown,  // No cause was shown.
    kProgram,  // Or a command's images.
    kInputs,
    kOldBug,  // The last good program had it too. A new seed, test or input has found it.
    kLast = kOldBug,
  };
  struct Signal {
    std::string name;
    std::string good_value;
    std::string bad_value;
    std::string lines;  // That assign to it, in the bad program.
    TINE_FIELDS(name, good_value, bad_value, lines)
  };
  // Of a run, as in its RunSpec. An assignment of that run changes them.
  struct Readers {
    RunId run{};
    std::string user;
    std::optional<std::vector<std::string>> groups;
    TINE_FIELDS(run, user, groups)
    auto operator<=>(const Readers&) const = default;
  };

  TaskId task;
  std::string name;   // The test's.
  std::string error;  // Its first.
  Kind kind = Kind::kUnknown;
  std::string summary;  // For people.
  // With what this run had, the test passes. With what the last of the `suspects` had, it fails as it does now. Any
  // others lie between those two, and could not tell.
  std::optional<RunId> last_good;
  std::vector<RunId> suspects;
  std::map<std::string, std::string> labels;  // Of the suspect, if there is only one.
  std::optional<std::uint64_t> time;          // At which those two first differ,
  std::vector<Signal> signals;                // in these and perhaps more, drivers first.
  std::uint64_t signal_count = 0;
  std::vector<std::string> changes;  // Some of the files and keys in which they differ.
  std::uint64_t change_count = 0;
  std::vector<std::string> notes;
  std::string user;  // Who saved it. The keeper of the run sets this.
  // Of each run that it tells of. On a cluster it is shown only to those who are among all of them, and to `user`. If
  // there are none, they are not known.
  std::vector<Readers> readers;
  TINE_FIELDS(task, name, error, kind, summary, last_good, suspects, labels, time, signals, signal_count, changes,
              change_count, notes, user)
  TINE_ADDED_FIELDS(readers)

  bool is_known() const { return kind != Kind::kUnknown; }
};

// With as much as a run can keep of it.
Diagnosis Shortened(Diagnosis diagnosis);
// In place of that user's about the same task, unless only that one has a cause. kBadInput if it is longer than
// Shortened leaves one, or the run has no room.
Result<> AddDiagnosis(Diagnosis diagnosis, std::vector<Diagnosis>& diagnoses);
// Adds those of `others` whose user has none as good there about their task, while there is room. True if that is any.
bool LearnDiagnoses(std::span<const Diagnosis> others, std::vector<Diagnosis>& diagnoses);

}  // namespace tine
