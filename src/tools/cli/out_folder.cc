#include "tools/cli/out_folder.h"

#include <unistd.h>

#include <algorithm>
#include <set>
#include <unordered_set>

#include "base/quoted.h"
#include "execute/task/coverage_sum.h"
#include "execute/task/test_list.h"
#include "tools/cli/receipts.h"
#include "tools/cli/user_file.h"
#include "tools/report/outcome_text.h"

namespace tine {
namespace {

namespace fs = std::filesystem;

// A pattern in `logs` does not count: it may also match files of the user's that no run would overwrite.
bool IsLogOrCoverage(const std::string& name, const TestSetup& setup) {
  return name == kStdoutLog || name == kStderrLog || name == kCoverageSumName ||
         std::ranges::count(setup.logs, name) > 0;
}

// By their names within it. It follows no link below `folder`.
Result<std::vector<std::string>> FilesIn(const fs::path& folder) {
  std::vector<std::string> names;
  std::error_code error;
  constexpr auto kOptions = fs::directory_options::skip_permission_denied;
  for (fs::recursive_directory_iterator entry(folder, kOptions, error), end; !error && entry != end;
       entry.increment(error)) {
    if (!entry->is_directory(error)) names.push_back(entry->path().lexically_relative(folder));
  }
  if (!error || error == std::errc::no_such_file_or_directory || error == std::errc::not_a_directory) return names;
  errno = error.value();
  return FailWithErrno("cannot look for an earlier run's files in " + folder.native());
}

// Only runs that have the same one can stand in each other's place. With no list, a loop over arguments, inputs or
// seeds may gather several runs' files in one folder. A seed that nobody chose is all but never so small.
Hash JobHashOf(const RunSpec& spec, const JobSpec& job) {
  if (job.tests) return HashValues("job with a list", spec.user, spec.name);
  std::vector<std::string> inputs;
  for (const auto& [name, contents] : job.inputs) inputs.push_back(name);
  const std::uint64_t chosen_seed = std::min<std::uint64_t>(job.seed, UINT32_MAX);
  return HashValues("job with no list", spec.user, spec.name, job.arguments, inputs, chosen_seed);
}

std::set<FileRef> InputsOf(const JobSpec& job) {
  const std::vector<FileRef> files = job.InputFiles();
  return {files.begin(), files.end()};
}

// Gives it a name that no script looks for, and that nothing has.
Result<> SetAside(const fs::path& path) {
  for (unsigned number = 1;; ++number) {
    const std::string aside = fmt::format("{}.earlier-{}", path.native(), number);
    if (std::error_code error; fs::exists(fs::symlink_status(aside, error))) continue;
    if (rename(path.c_str(), aside.c_str()) == 0 || errno == ENOENT) return {};
    return FailWithErrno("cannot set aside " + path.native());
  }
}

class OutFolder {
 public:
  OutFolder(const Manifest& manifest, std::span<const Output> outputs, const Destinations& destinations,
            Console& console)
      : manifest_(manifest),
        destinations_(destinations),
        folder_(destinations.out_folder),
        only_(destinations.only),
        console_(console) {
    knows_all_inputs_ = !destinations.source_paths.empty();
    for (const Output& output : outputs) coming_.emplace(WithShortParts(output.name), output.contents);
    for (std::error_code error; const fs::path& path : destinations.source_paths) {
      input_paths_.insert(fs::canonical(path, error));
      knows_all_inputs_ &= fs::is_regular_file(path, error);
    }
  }

  Result<> Clear(const JobSpec& job, BlobSource& blobs) {
    if (std::error_code error; fs::is_empty(folder_, error)) return {};
    const TestList list = manifest_.spec.job.tests ? TRY(ReadTestList(manifest_.spec.job, blobs)) : TestList();
    TRY(RemoveEarlierFiles(job, list));
    TRY(LookAtOtherFiles(list));
    for (const fs::path& path : to_set_aside_) TRY(SetAside(path));
    Mention("put .earlier-N after the names of", to_set_aside_);
    Mention("the folder also has", to_mention_);
    // What the user had under one of these names stays theirs, as when a program adds to its input.
    std::erase_if(coming_, [&](const auto& one) {
      if (known_.contains(one.first) || results_.contains(one.first)) return false;
      return access((folder_ / one.first).c_str(), F_OK) == 0;
    });
    return {};
  }

  // One of the run's files that could not be written may have left the earlier one in its place.
  Result<> NoteWhatWasWritten(const JobSpec& job) {
    const std::set<FileRef> inputs = InputsOf(job);
    Receipt receipt{manifest_.id, JobHashOf(manifest_.spec, job)};
    receipt.program = job.program;
    receipt.origin = destinations_.origin;
    for (const auto& [name, contents] : coming_) {
      const std::optional<FileStamp> stamp = FileStamp::Of(folder_ / name).value_or(std::nullopt);
      const auto earlier = known_.find(name);
      if (!stamp || (earlier != known_.end() && earlier->second.stamp == stamp)) continue;
      if (stamp->size_bytes != contents.size) continue;
      // As with a result that matches its golden file.
      const bool is_like_another_input =
          inputs.contains(contents) && (earlier == known_.end() || earlier->second.contents != contents);
      receipt.files.push_back({name, is_like_another_input ? FileRef() : contents, *stamp});
    }
    return receipt.files.empty() ? Result<>() : AddReceipt(folder_, receipt);
  }

 private:
  bool IsLacking(const std::string& name) const { return IsChosen(name, only_) && !coming_.contains(name); }

  bool IsBehindLink(fs::path name) const {
    for (std::error_code error; name.has_parent_path(); name = name.parent_path()) {
      if (fs::is_symlink(folder_ / name.parent_path(), error)) return true;
    }
    return false;
  }

  enum class Fate : std::uint8_t { kKept, kMentioned, kSetAside, kRemoved };

  // Of the files that an earlier run of the same JobHashOf has outside this run's own places.
  Fate FateOf(const Receipt& receipt, const JobSpec& job,
              const std::unordered_set<std::string_view>& own_places) const {
    if (destinations_.has_chosen_name || (!job.tests && receipt.program == job.program)) return Fate::kRemoved;
    if (receipt.origin.empty() || receipt.origin != destinations_.origin) return Fate::kMentioned;
    if (!job.tests) return Fate::kSetAside;  // The same bench built again, or another in its place.
    const bool shares_a_test = std::ranges::any_of(receipt.files, [&](const Receipt::File& file) {
      return file.name != kCoverageSumName && own_places.contains(file.name.substr(0, file.name.find('/')));
    });
    return shares_a_test ? Fate::kRemoved : Fate::kMentioned;
  }

  Result<> RemoveEarlierFiles(const JobSpec& job, const TestList& list) {
    std::unordered_set<std::string_view> own_places;
    if (job.tests) own_places.insert(kCoverageSumName);
    for (const ListedTest& test : list.tests) own_places.insert(test.name);
    const std::set<FileRef> inputs = InputsOf(job);
    const Hash job_hash = JobHashOf(manifest_.spec, job);
    for (const Receipt& receipt : TRY(ReadReceipts(folder_))) {
      const Fate fate_elsewhere =
          receipt.job == job_hash && manifest_.spec.choice.empty() ? FateOf(receipt, job, own_places) : Fate::kKept;
      std::size_t removed = 0;
      for (const auto& [name, contents, stamp] : receipt.files) {
        if (IsBehindLink(name)) continue;  // The user may have moved its folder to keep it.
        known_[name] = {name, contents, stamp};
        if (receipt.run == manifest_.id || !IsLacking(name)) continue;
        const bool is_in_own_place = own_places.contains(name.substr(0, name.find('/')));
        const Fate fate = is_in_own_place ? Fate::kRemoved : fate_elsewhere;
        if (fate == Fate::kKept) continue;
        // Contents cannot tell an input from a result that equals one.
        if (!knows_all_inputs_ && contents.size > 0 && inputs.contains(contents)) {
          (is_in_own_place ? to_set_aside_ : to_mention_).push_back(folder_ / name);
          continue;
        }
        if (std::error_code error; input_paths_.contains(fs::canonical(folder_ / name, error))) continue;
        if (fate != Fate::kRemoved) {
          (fate == Fate::kSetAside ? to_set_aside_ : to_mention_).push_back(folder_ / name);
          continue;
        }
        TRY(Remove(name));
        ++removed;
      }
      if (removed == 0) continue;
      console_.Say(fmt::format("tine: removed {} that run {} had left in {}", Counted(removed, "file"),
                               ToString(receipt.run), Quoted(folder_.native())));
    }
    return {};
  }

  // With the folders that it leaves empty.
  Result<> Remove(fs::path name) {
    if (const fs::path path = folder_ / name; unlink(path.c_str()) != 0 && errno != ENOENT) {
      return FailWithErrno("cannot remove the earlier run's " + path.native());
    }
    while (name.has_parent_path() && rmdir((folder_ / name.parent_path()).c_str()) == 0) name = name.parent_path();
    return {};
  }

  // A test's text that has no receipt shows that a run was fetched here with another TINE_HOME, or an earlier release.
  Result<> LookAtOtherFiles(const TestList& list) {
    bool was_used_before = false;
    std::vector<fs::path> results;
    for (const ListedTest& test : list.tests) {
      for (const std::string& file : TRY(FilesIn(folder_ / test.name))) {
        const std::string name = fmt::format("{}/{}", test.name, file);
        if (known_.contains(name)) continue;
        if (IsBehindLink(name)) {
          if (IsLacking(name)) to_mention_.push_back(folder_ / name);
          continue;
        }
        was_used_before |= file == kStdoutLog;
        if (IsLogOrCoverage(file, list.setups[test.setup])) results_.insert(name);
        if (IsLacking(name)) (results_.contains(name) ? results : to_mention_).push_back(folder_ / name);
      }
    }
    if (!list.tests.empty()) results_.insert(kCoverageSumName);
    if (!list.tests.empty() && IsLacking(kCoverageSumName) && !known_.contains(kCoverageSumName) &&
        TRY(FileStamp::Of(folder_ / kCoverageSumName))) {
      results.push_back(folder_ / kCoverageSumName);
    }
    std::ranges::move(results, std::back_inserter(was_used_before ? to_set_aside_ : to_mention_));
    return {};
  }

  void Mention(std::string_view start, std::span<const fs::path> files) {
    if (files.empty()) return;
    console_.Say(fmt::format("tine: warning: {} {} that this run did not make, such as {}", start,
                             Counted(files.size(), "file"), Quoted(std::ranges::min(files).native())));
  }

  const Manifest& manifest_;
  const Destinations& destinations_;
  const fs::path& folder_;
  const std::string& only_;
  Console& console_;
  std::map<std::string, FileRef> coming_;       // The run's files, by their names here.
  std::map<std::string, Receipt::File> known_;  // Those that had receipts.
  std::set<fs::path> input_paths_;
  bool knows_all_inputs_ = false;  // Not if another command made the job, or if one came through a pipe.
  std::set<std::string> results_;  // Logs and coverage that may have had none.
  std::vector<fs::path> to_set_aside_;
  std::vector<fs::path> to_mention_;
};

}  // namespace

Result<> ReplaceEarlierOutputs(RunService& service, const Manifest& manifest, std::span<const Output> outputs,
                               const Destinations& destinations, BlobSource& blobs, Console& console,
                               const std::function<Result<>()>& write) {
  // Results can be fetched even if their job has been lost. Then it is like no other.
  const JobSpec job =
      service.JobOf(manifest).value_or(JobSpec{.arguments = {ToString(manifest.id)}, .tests = manifest.spec.job.tests});
  OutFolder folder(manifest, outputs, destinations, console);
  const Result<> cleared = folder.Clear(job, blobs);
  const Result<> written = write();
  if (const Result<> noted = cleared ? folder.NoteWhatWasWritten(job) : Result<>(); !noted) {
    console.Say("tine: warning: a later run will take these files for your own: " + noted.error().message);
  }
  return written ? cleared : written;
}

}  // namespace tine
