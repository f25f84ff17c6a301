// A job's list of tests, as the client has compiled it: all of it that can affect an answer. The test at `tests[k]` is
// task 0.k. See docs/formats/run.md.
#pragma once

#include <chrono>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "abi/calls.h"
#include "execute/judge/text_logs.h"
#include "execute/judge/waivers.h"
#include "execute/task/command_setup.h"
#include "execute/task/spec.h"

namespace tine {

inline std::string LogOf(abi::Stream stream) {
  return JobStreamOf(stream) == abi::Stream::kStdout ? kStdoutLog : kStderrLog;
}

using LineCounts = std::map<std::string, std::uint64_t>;  // By one of those two names.

// By their names in a test's working folder, such as "rom.hex" or "data/a.bin".
using FileSet = std::map<std::string, FileRef>;

// What the seeds of one test share. Each value is final: the list's defaults have been put in.
struct TestSetup {
  std::vector<std::string> arguments;    // They follow the job's own. "{seed}" stands for the test's.
  std::vector<std::uint32_t> file_sets;  // Places in TestList::file_sets. Each covers those before it, and the inputs.
  FileSet expect;
  std::optional<std::string> pass;  // For RE2.
  std::optional<std::string> fail;
  std::vector<std::string> logs;
  std::string clock;
  std::optional<std::uint64_t> max_time;
  std::optional<std::uint64_t> max_ticks;
  std::optional<std::chrono::milliseconds> timeout;
  bool has_several_seeds = false;                  // In the list's file, whichever of them were chosen.
  std::map<std::string, std::string> environment;  // It covers the job's own. "{seed}" stands for the test's.
  std::uint32_t own_argument_count = 0;            // The last of `arguments`. The others are the top's.
  std::optional<CommandSetup> command;             // It runs in place of the job's program.
  std::optional<std::string> excuse;               // A line that matches it is no simulator's error.
  std::vector<Waiver> waivers;                     // Before kRulesOfFindings: those that cover any of its tests.
  std::optional<CommandSetup> before, after;       // They run around it. See test_steps.h.
  std::vector<std::string> seeded_files;           // The names of those of its files that its seed has chosen.
  // These two are only for the scheduler, and are in no hash.
  std::optional<double> cost_seconds;
  std::optional<std::uint64_t> memory_bytes;
  TINE_FIELDS(arguments, file_sets, expect, pass, fail, logs, clock, max_time, max_ticks, timeout)
  TINE_ADDED_FIELDS(has_several_seeds, cost_seconds, memory_bytes, environment, own_argument_count, command, excuse,
                    waivers, before, after, seeded_files)
};

// By that, only errors fail a test.
inline TestSetup WithoutEvidence(TestSetup setup) {
  setup.pass.reset();
  setup.expect.clear();
  return setup;
}

struct ListedTest {
  std::string name;
  std::uint32_t seed = 0;
  std::uint32_t setup = 0;  // A place in TestList::setups.
  TINE_FIELDS(name, seed, setup)
  TINE_ADDED_FIELDS()
  // False once the run has been stopped for its memory, so that a long list is decoded no further.
  bool Valid() const;
};

// With `branch_at`: what runs once, in the root.
struct SharedBoot {
  std::optional<std::uint64_t> until_time;  // Nothing: until the program calls tine_branch().
  std::uint32_t seed = 0;
  std::uint32_t setup = 0;  // That of the list's top.
  TINE_FIELDS(until_time, seed, setup)
  TINE_ADDED_FIELDS()
};

struct TestList {
  static constexpr std::size_t kMostNameBytes = 255;

  std::vector<FileSet> file_sets;
  std::vector<TestSetup> setups;
  std::vector<ListedTest> tests;
  std::optional<SharedBoot> boot;
  std::optional<CommandPlace> commands;   // If any test is one, or has steps.
  std::optional<double> seed_multiplier;  // Only so that --failed-in finds the same tests.
  std::vector<Waiver> waivers;            // From kRulesOfFindings.
  bool has_strict_endings = false;        // See JudgedPart.
  TINE_FIELDS(file_sets, setups, tests, boot)
  TINE_ADDED_FIELDS(commands, seed_multiplier, waivers, has_strict_endings)

  const std::vector<Waiver>& WaiversOf(const TestSetup& setup) const {
    return waivers.empty() ? setup.waivers : waivers;
  }

  // kBadInput if it has no test, two of one name, a name that no folder or file can have, or a place that is empty.
  Result<> Check() const;
};

// kBadInput unless it can be one folder of /out.
Result<> CheckTestName(std::string_view name);
// kBadInput unless it can be a `pass` or a `fail`.
Result<> CheckPattern(const std::string& pattern);
// kBadInput if a program of those rules cannot be given a list.
Result<> CheckRulesHaveLists(std::uint64_t rules_version);

// Makes `job` one that runs the list. It writes the file `job.tests` to `sink`. The caller stores that, and the files
// that the list names, as it does inputs.
Result<> AddTestList(const TestList& list, BlobSink& sink, JobSpec& job);

Result<TestList> DecodeTestList(ByteView bytes);
// The job must have one.
Result<TestList> ReadTestList(const JobSpec& job, BlobSource& source);
// kBadInput unless `job.test_files` begin with those that its list names.
Result<> CheckFilesOfList(const JobSpec& job, BlobSource& source);

}  // namespace tine
