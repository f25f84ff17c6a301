#include "tools/cli/out_folder.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <set>
#include <unordered_set>

#include "base/quoted.h"
#include "data/store/memory_blobs.h"
#include "execute/task/coverage_sum.h"
#include "execute/task/test_list.h"
#include "runs/run/given_log.h"
#include "tools/cli/folder_coverage.h"
#include "tools/cli/provenance.h"
#include "tools/cli/receipt.h"
#include "tools/cli/user_file.h"
#include "tools/client/local_file.h"
#include "tools/image/host_tree.h"
#include "tools/report/outcome_text.h"

namespace tine {
namespace {

namespace fs = std::filesystem;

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

// A test's folder, or a file that is in none.
std::string_view PlaceOf(std::string_view name) { return name.substr(0, name.find('/')); }

// All that the run's root read from its stdin.
struct ReadOfStdin {
  FileRef contents;
  bool is_whole = false;

  bool MayBeOf(const fs::path& path, const FileRef& file) const {
    if (contents.size == 0 || is_whole || file.size <= contents.size) return contents.size > 0 && file == contents;
    const Result<FileRef> start = StartOf(path);
    return start && *start == contents;
  }

  Result<FileRef> StartOf(const fs::path& path) const {
    const Fd file = TRY(Fd::Open(path, O_RDONLY | O_NONBLOCK));
    HashingSink sink;
    FileWriter start(sink);
    Bytes piece;
    for (std::uint64_t offset = 0; offset < contents.size; offset += piece.size()) {
      piece.resize(std::min<std::uint64_t>(1 << 20, contents.size - offset));
      TRY(file.ReadAt(offset, piece));
      TRY(start.Append(piece));
    }
    return std::move(start).Finish();
  }
};

Result<ReadOfStdin> StdinOf(const Manifest& manifest, BlobSource& blobs) {
  const GivenLog log = TRY(GivenLog::Load(blobs, manifest.input_log));
  HashingSink sink;
  FileWriter read(sink);
  bool is_whole = false;
  for (GivenLog::Chain chain = log.ChainOf(TaskId::Root()); const std::optional<LogEntry> entry = chain.Next();) {
    if (entry->request.kind != LogRequest::Kind::kReadStdin) continue;
    is_whole = !entry->value.bytes || entry->value.bytes->empty();
    if (!is_whole) TRY(read.Append(*entry->value.bytes));
  }
  return ReadOfStdin{TRY(std::move(read).Finish()), is_whole};
}

bool IsSum(const Output& output) { return output.name == kCoverageSumName; }

// One delivery of one run.
class OutFolder {
 public:
  OutFolder(const Manifest& manifest, JobSpec job, const Destinations& destinations, Console& console)
      : manifest_(manifest),
        job_(std::move(job)),
        folder_(destinations.out_folder),
        only_(destinations.only),
        console_(console),
        own_{manifest.id, JobHashOf(manifest.spec, job_), job_.program, manifest.spec.provenance.origin} {}

  // All that must come before the first file is written. It takes the run's sum out of `outputs` if that would not be
  // the folder's.
  Result<> Begin(const TestCases& tests, std::vector<Output>& outputs, BlobSource& blobs) {
    std::error_code error;
    const bool is_new = fs::is_empty(folder_, error);
    OpenReceipt();
    own_.inode = InodeOf(folder_);
    TRY(ListOwnFiles(tests, outputs, blobs));
    const Result<> cleared = is_new && receipt_.deliveries.empty() ? Result<>() : Clear(outputs, blobs);
    if (!own_.files.empty()) receipt_.deliveries.push_back(own_);
    SaveReceipt();
    return cleared;
  }

  // Once all of the run's files are there.
  Result<> Finish() {
    if (!own_.files.empty()) receipt_.deliveries.pop_back();
    bool has_replaced = false;
    receipt_.Forget([&](const Receipt::File& file) { return coming_.contains(file.name) && (has_replaced = true); });
    const bool has_times = NoteTimesOfLongFiles();
    if (!own_.files.empty()) receipt_.deliveries.push_back(std::move(own_));
    if (has_replaced || has_times) SaveReceipt();
    if (needs_sum_) TRY(WriteSum());
    if (has_removed_sum_ && !HasSum()) {
      console_.Say(fmt::format("tine: removed {}, which was the sum of earlier tests",
                               Quoted((folder_ / kCoverageSumName).native())));
    }
    return {};
  }

 private:
  enum class Fate : std::uint8_t { kKept, kMentioned, kRemoved };

  void OpenReceipt() {
    Result<ReceiptLock> lock = ReceiptLock::Take(
        folder_, [&] { console_.Say("tine: waiting for another command to finish with " + Quoted(folder_.native())); });
    if (!lock) return WarnOfNoReceipt(lock.error());
    lock_.emplace(*std::move(lock));
    Result<Receipt> receipt = Receipt::Read(folder_);
    if (!receipt) {
      return console_.Say("tine: warning: the files that are there count as your own: " + receipt.error().message);
    }
    receipt_ = *std::move(receipt);
    std::vector<fs::path> paths;
    receipt_.Forget([&](const Receipt::File& file) {
      std::error_code error;
      return fs::file_size(paths.emplace_back(folder_ / file.name), error) != file.contents.size;
    });
    RemoveDraftsOf(paths);
  }

  bool NoteTimesOfLongFiles() {
    constexpr std::uint64_t kLeastBytes = 1 << 20;
    bool has_any = false;
    for (Receipt::File& file : own_.files) {
      struct stat status{};
      if (file.contents.size < kLeastBytes || lstat((folder_ / file.name).c_str(), &status) != 0) continue;
      file.time_ns = TimeOf(status);
      has_any = true;
    }
    return has_any;
  }

  void SaveReceipt() {
    if (const Result<> saved = lock_ ? lock_->Save(receipt_) : Result<>(); !saved) WarnOfNoReceipt(saved.error());
  }

  void WarnOfNoReceipt(const Error& error) {
    console_.Say("tine: warning: a later run will take these files for your own: " + error.message);
  }

  Result<> ListOwnFiles(const TestCases& tests, std::span<const Output> outputs, BlobSource& blobs) {
    // An aborted run makes no sum, and a record that was fetched for --only may lack it.
    const bool may_have_coverage =
        job_.tests && (std::ranges::any_of(outputs, IsSum) || !IsAnswer(manifest_.record.status) || !only_.empty());
    std::unordered_set<std::string_view> not_summed = {kCoverageSumName};
    for (const TestCase& test : tests) {
      if (!test.is_green()) not_summed.insert(test.name);
    }
    for (const Output& output : outputs) {
      const bool is_summed = may_have_coverage && !not_summed.contains(PlaceOf(output.name));
      own_.files.push_back({output.SavedName(), TRY(output.SavedContents(blobs)), is_summed, output.mode.has_value()});
      coming_.insert(own_.files.back().name);
    }
    return {};
  }

  Result<> Clear(std::vector<Output>& outputs, BlobSource& blobs) {
    const TestList list = job_.tests ? TRY(ReadTestList(manifest_.spec.job, blobs)) : TestList();
    for (const ListedTest& test : list.tests) own_places_.insert(test.name);
    if (job_.tests) own_places_.insert(kCoverageSumName);
    // Results can be fetched even if the log has been lost.
    if (const auto read = manifest_.spec.attended ? StdinOf(manifest_, blobs) : ReadOfStdin()) stdin_ = *read;
    for (Receipt::Delivery& earlier : receipt_.deliveries) TRY(RemoveStaleFiles(earlier));
    if (job_.tests) TRY(PlanSum(outputs));
    receipt_.Forget([](const Receipt::File& file) { return file.name.empty(); });
    for (const ListedTest& test : list.tests) {
      for (const std::string& file : TRY(FilesIn(folder_ / test.name))) {
        const std::string name = fmt::format("{}/{}", test.name, file);
        if (IsLacking(name)) to_mention_.insert(folder_ / name);
      }
    }
    if (job_.tests && IsLacking(kCoverageSumName) && HasSum()) to_mention_.insert(folder_ / kCoverageSumName);
    if (to_mention_.empty()) return {};
    console_.Say(fmt::format("tine: warning: the folder also has {} that this run did not make, such as {}",
                             Counted(to_mention_.size(), "file"), Quoted(to_mention_.begin()->native())));
    return {};
  }

  bool IsLacking(const std::string& name) const { return IsChosen(name, only_) && !coming_.contains(name); }

  bool HasSum() const {
    std::error_code error;
    return fs::exists(fs::symlink_status(folder_ / kCoverageSumName, error));
  }

  // Of the files that an earlier run has outside this run's own places.
  Fate FateOf(const Receipt::Delivery& earlier) const {
    if (earlier.job != own_.job || !manifest_.spec.choice.empty()) return Fate::kKept;
    if (manifest_.spec.provenance.has_chosen_name) return Fate::kRemoved;
    const bool has_same_paths = own_.origin != 0 && earlier.origin == own_.origin;
    const auto is_in_shared_test = [&](const Receipt::File& file) {
      return file.name != kCoverageSumName && own_places_.contains(std::string(PlaceOf(file.name)));
    };
    const bool is_same_job = job_.tests ? has_same_paths && std::ranges::any_of(earlier.files, is_in_shared_test)
                                        : has_same_paths || earlier.program == own_.program;
    return is_same_job ? Fate::kRemoved : Fate::kMentioned;
  }

  Result<> RemoveStaleFiles(Receipt::Delivery& earlier) {
    const Fate fate_elsewhere = FateOf(earlier);
    std::size_t removed = 0;
    for (Receipt::File& file : earlier.files) {
      // The next must not get its permissions, nor be stopped by them.
      if (file.has_own_mode && coming_.contains(file.name)) TRY(RemoveIfUnchanged(file));
      if (file.name.empty() || !IsLacking(file.name)) continue;
      const Fate fate = own_places_.contains(std::string(PlaceOf(file.name))) ? Fate::kRemoved : fate_elsewhere;
      if (fate == Fate::kMentioned) to_mention_.insert(folder_ / file.name);
      if (fate != Fate::kRemoved) continue;
      const bool is_sum = file.name == kCoverageSumName;
      const bool is_removed = TRY(RemoveIfTines(file));
      removed += is_removed && !is_sum;
      has_removed_sum_ |= is_removed && is_sum;
    }
    if (removed == 0) return {};
    console_.Say(fmt::format("tine: removed {} that run {} had left in {}", Counted(removed, "file"),
                             ToString(earlier.run), Quoted(folder_.native())));
    return {};
  }

  Result<bool> RemoveIfTines(Receipt::File& file) {
    file.is_summed = false;
    const fs::path path = folder_ / file.name;
    if (IsSource(manifest_.spec.provenance, path, file.contents) || stdin_.MayBeOf(path, file.contents)) return false;
    return RemoveIfUnchanged(file);
  }

  // With the folders that it leaves empty. It clears the name of a file that the receipt is to forget.
  Result<bool> RemoveIfUnchanged(Receipt::File& file) {
    file.is_summed = false;
    const fs::path path = folder_ / file.name;
    // The user may have moved a file or its folder to keep it, and left a link.
    if (HasLink(file.name)) return false;
    fs::path name = std::exchange(file.name, {});
    if (const Result<LocalFile> local = LocalFile::Open(path); !local || local->ref() != file.contents) return false;
    if (unlink(path.c_str()) != 0 && errno != ENOENT) {
      file.name = name;
      return FailWithErrno("cannot remove the earlier run's " + path.native());
    }
    while (name.has_parent_path() && rmdir((folder_ / name.parent_path()).c_str()) == 0) name = name.parent_path();
    return true;
  }

  bool HasLink(fs::path name) const {
    for (std::error_code error; !name.empty(); name = name.parent_path()) {
      if (fs::is_symlink(folder_ / name, error)) return true;
    }
    return false;
  }

  // The run's own sum serves unless tests of other runs stay. A sum that is to be made again goes now, so that no kill
  // can leave it beside newer tests.
  Result<> PlanSum(std::vector<Output>& outputs) {
    const bool brings_sum = coming_.contains(kCoverageSumName);
    if (brings_sum && outputs.size() == 1) return {};  // It alone was asked for.
    bool is_mixed = false;
    std::vector<Receipt::File*> sums;
    bool has_other_sum = false;
    for (Receipt::Delivery& earlier : receipt_.deliveries) {
      const bool is_others = earlier.run != manifest_.id;
      for (Receipt::File& file : earlier.files) {
        is_mixed |= is_others && file.is_summed && !file.name.empty() && !coming_.contains(file.name);
        if (file.name != kCoverageSumName) continue;
        sums.push_back(&file);
        has_other_sum |= is_others;
      }
    }
    const bool is_chosen = IsChosen(kCoverageSumName, only_);
    if (!is_mixed && (is_chosen || !has_other_sum)) return {};
    for (Receipt::File* sum : sums) has_removed_sum_ |= TRY(RemoveIfTines(*sum));
    needs_sum_ = brings_sum || (!HasSum() && (is_chosen || has_removed_sum_));
    std::erase_if(outputs, IsSum);
    std::erase_if(own_.files, [](const Receipt::File& file) { return file.name == kCoverageSumName; });
    return {};
  }

  Result<> WriteSum() {
    MemoryBlobs blobs;
    const auto [sum, test_count] = TRY(FolderCoverage::Sum(folder_, receipt_, blobs));
    if (test_count == 0) return {};
    receipt_.deliveries.push_back({.files = {{kCoverageSumName, sum}}, .inode = own_.inode});
    SaveReceipt();
    TRY(WriteOutputs(folder_, std::array{Output{kCoverageSumName, sum}}, blobs, console_));
    console_.Say(fmt::format("tine: {} is the sum of the {} in that folder that passed and had coverage",
                             Quoted((folder_ / kCoverageSumName).native()), Counted(test_count, "test")));
    return {};
  }

  const Manifest& manifest_;
  const JobSpec job_;
  const fs::path& folder_;
  const std::string& only_;
  Console& console_;
  Receipt::Delivery own_;
  std::unordered_set<std::string> coming_;      // The names of the run's files.
  std::unordered_set<std::string> own_places_;  // Where no other run's file may stay.
  std::optional<ReceiptLock> lock_;
  Receipt receipt_;
  ReadOfStdin stdin_;
  std::set<fs::path> to_mention_;
  bool has_removed_sum_ = false;
  bool needs_sum_ = false;
};

}  // namespace

Result<> FillOutFolder(RunService& service, const Manifest& manifest, const TestCases& tests,
                       std::vector<Output> outputs, const Destinations& destinations, BlobSource& blobs,
                       Console& console) {
  const auto takes_receipts_name = [](const Output& output) { return IsReceiptName(PlaceOf(output.name)); };
  const bool has_clash = std::erase_if(outputs, takes_receipts_name) > 0;
  // Results can be fetched even if their job has been lost. Then it is like no other.
  JobSpec job =
      service.JobOf(manifest).value_or(JobSpec{.arguments = {ToString(manifest.id)}, .tests = manifest.spec.job.tests});
  OutFolder folder(manifest, std::move(job), destinations, console);
  const Result<> begun = folder.Begin(tests, outputs, blobs);
  const auto open_another = [&] { return service.OpenBlobsForAnotherThread(manifest); };
  TRY(WriteOutputs(destinations.out_folder, outputs, blobs, console, open_another, destinations.mirrors.get()));
  TRY(begun);
  TRY(folder.Finish());
  if (!has_clash) return {};
  return Fail(ErrorKind::kUnavailable, "the run's file {} was not written, since the folder's receipt has that name",
              kReceiptName);
}

}  // namespace tine
