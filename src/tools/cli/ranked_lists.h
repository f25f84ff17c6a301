// What `tine coverage --rank` writes and says.
#pragma once

#include "tools/cli/list_file.h"
#include "tools/coverage/ranking.h"
#include "tools/report/json.h"

namespace tine {

class RankedLists {
 public:
  // Reads the runs' own lists, each of which `given` names as FILE or as JOB=FILE. `place` is a file for a run, and a
  // folder for a night. Every error is kBadInput.
  static Result<RankedLists> Prepare(std::span<const RunSummary> runs, const std::vector<std::string>& given,
                                     const std::filesystem::path& place, bool is_night);

  // Ranks their tests, and writes a list for each run that has any to keep.
  Result<> Write(RunService& service, const CoverageOfRuns& coverage);

  // Once they have been written.
  std::string Describe() const;
  Json AsJson() const;

 private:
  struct Job {
    RunSummary run;
    std::shared_ptr<ListFile> list;
    std::filesystem::path file;
    std::size_t kept_count = 0;
    bool has_inputs = false;
  };

  Result<std::string> TextOfList(RunService& service, std::size_t number);

  std::vector<Job> jobs_;
  Ranking ranking_;
};

}  // namespace tine
