// Which process of a command to open, and where. A first replay, at full speed, finds that out.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "abi/command.h"
#include "execute/command/command_debugger.h"

namespace tine {

struct ProcessChoice {
  std::string process;     // A name or a number. If it is empty, the one that failed.
  bool at_end = false;     // Rather than at the start of its program.
  std::string error_line;  // The test's first, if it has one.
  bool has_end = true;     // Otherwise no process has failed, and nothing may wait for the test's end.
};

// Whether every replay has that stop.
inline bool IsLandmark(const abi::command::Stop& stop) { return stop.why <= abi::command::Stop::Why::kTestEnds; }

struct ProcessPlace {
  std::uint64_t landmark = 0;  // How many come before it.
  std::uint32_t process = 0;
  std::string description;
};

class ProcessSurvey {
 public:
  explicit ProcessSurvey(ProcessChoice choice);

  // Each landmark in turn. True once later ones cannot change the place.
  bool Add(const abi::command::Stop& stop, const std::string& name);
  // kBadInput, with the names that there are, if there is no such process.
  Result<ProcessPlace> Choose() const;

 private:
  struct Life {
    std::uint32_t id = 0;
    std::uint32_t parent = 0;
    std::string name;
    std::uint64_t birth = 0;
    std::uint64_t start = 0;           // Of its last program.
    std::optional<std::uint64_t> end;  // If that is before the test's.
    std::optional<int> wait_status;

    std::string Label() const { return fmt::format("{} ({})", name, id); }
    bool has_failed() const;
    bool has_crashed() const;
  };
  // Something that a process did.
  struct Deed {
    std::uint64_t landmark = 0;
    std::uint32_t process = 0;
  };

  // Each of these gives the place at which the process ends, or fails.
  ProcessPlace FindFailure() const;
  ProcessPlace EndOf(const Life& life) const;
  const Life* FindChildToBlame(const Life& parent) const;
  ProcessPlace StartOf(const Life& life, std::uint64_t landmark) const;
  std::unexpected<Error> FailAsUnknown() const;

  const ProcessChoice choice_;
  std::optional<std::uint32_t> wanted_id_;
  std::uint64_t count_ = 0;
  std::map<std::uint32_t, Life> lives_;
  std::map<std::string, std::vector<Deed>> loads_;  // By the program's name.
  std::optional<Deed> printed_;                     // The error line.
  bool has_printed_to_stream_ = false;
  std::optional<Deed> test_end_;
  abi::command::Ending ending_ = abi::command::Ending::kExited;
};

}  // namespace tine
