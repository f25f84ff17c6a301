#include "tools/cli/output_files.h"

#include <fmt/format.h>
#include <fnmatch.h>
#include <sys/stat.h>
#include <unistd.h>

#include <climits>
#include <deque>
#include <map>
#include <set>

#include "abi/user_folder.h"
#include "base/quoted.h"
#include "base/relative_name.h"
#include "base/threads.h"
#include "base/worker_pool.h"
#include "data/store/memory_blobs.h"
#include "execute/task/output_modes.h"
#include "execute/task/step_record.h"
#include "runs/run/outputs.h"
#include "tools/cli/user_file.h"

namespace tine {
namespace {

namespace fs = std::filesystem;

// Making a small file takes the kernel longer than it takes us to fetch one, so several threads do it.
constexpr std::size_t kWritingThreads = 4;  // For each reader.
// A reader waits for a node, checks and decompresses in turn. Another costs a connection.
constexpr std::uint64_t kMostReaders = 6;
constexpr std::uint64_t kBytesPerReader = 64 << 20;
constexpr std::uint64_t kBytesLikeOneFile = 16 << 10;
constexpr std::size_t kFilesPerBatch = 256;
constexpr std::uint64_t kBytesPerBatch = 4 << 20;

constexpr const char* kAppendedFolder = ".tine-appended";

// A part that no Linux file system would take keeps both its ends, around a hash of the whole.
fs::path WithShortParts(const fs::path& name) {
  constexpr std::size_t kStartBytes = 180;
  constexpr std::size_t kEndBytes = 40;
  if (name.native().size() <= NAME_MAX) return name;
  fs::path shortened;
  for (const std::string part : name) {
    shortened /= part.size() <= NAME_MAX
                     ? part
                     : fmt::format("{}~{:.16}~{}", part.substr(0, kStartBytes), HashBytes(AsBytes(part)).Hex(),
                                   part.substr(part.size() - kEndBytes));
  }
  return shortened;
}

Result<> ForEachSavedPiece(const Output& output, BlobSource& blobs, const std::function<Result<>(ByteView)>& visit) {
  const FileReader contents(blobs, output.contents, output.origin);
  if (output.unstored_bytes == 0) return contents.ForEachChunk(visit);
  for (std::uint64_t offset = output.unstored_bytes; offset < output.contents.size; offset += kBytesPerBatch) {
    TRY(visit(TRY(contents.ReadRange(offset, std::min(kBytesPerBatch, output.contents.size - offset)))));
  }
  return {};
}

Result<> MakeFolderOf(const fs::path& file) {
  // kBadInput would say that no run was made.
  const Result<> made = MakeUserFolder(file.parent_path());
  return made ? made : Fail(ErrorKind::kUnavailable, "{}", made.error().message);
}

// Errors of the source are returned at once. The first of this host's waits for Finish.
class OutputWriter {
 public:
  Result<> Add(fs::path path, const Output& output, BlobSource& blobs) {
    if (output.contents.size > kBytesPerBatch || output.unstored_bytes != 0)
      return Stream(std::move(path), output, blobs);
    batch_.emplace_back(std::move(path), TRY(FileReader(blobs, output.contents, output.origin).ReadAll()));
    batch_bytes_ += output.contents.size;
    if (batch_.size() == kFilesPerBatch || batch_bytes_ >= kBytesPerBatch) StartBatch();
    return {};
  }

  // Whether it could give that name to a complete file.
  bool AddNameless(const fs::path& path, const Fd& file) {
    if (!file || !MakeFolderOf(path) || !NameUnsyncedUserFile(path, file)) return false;
    done_.Note(path, {});
    return true;
  }

  // Adds the files that it has written, none of which is synced yet.
  Result<> Finish(std::vector<fs::path>& written) {
    StartBatch();
    while (!writing_.empty()) AwaitBatch();
    std::ranges::move(done_.written, std::back_inserter(written));
    return done_.first_failure;
  }

 private:
  using Batch = std::vector<std::pair<fs::path, Bytes>>;
  struct Outcome {
    std::vector<fs::path> written;
    Result<> first_failure;

    void Note(fs::path path, const Result<>& result) {
      if (result) written.push_back(std::move(path));
      if (first_failure) first_failure = result;
    }
  };

  static Outcome Write(Batch batch) {
    Outcome outcome;
    fs::path made;
    for (auto& [path, bytes] : batch) {
      Result<> result = path.parent_path() == made ? Result<>() : MakeFolderOf(path);
      if (result) {
        made = path.parent_path();
        result = WriteUnsyncedUserFile(path, bytes);
      }
      outcome.Note(std::move(path), result);
    }
    return outcome;
  }

  void StartBatch() {
    if (batch_.empty()) return;
    if (writing_.size() == kWritingThreads) AwaitBatch();
    writing_.push_back(StartAsync([batch = std::exchange(batch_, {})]() mutable { return Write(std::move(batch)); }));
    batch_bytes_ = 0;
  }

  void AwaitBatch() {
    Outcome outcome = writing_.front().get();
    writing_.pop_front();
    std::ranges::move(outcome.written, std::back_inserter(done_.written));
    if (done_.first_failure) done_.first_failure = outcome.first_failure;
  }

  Result<> Stream(fs::path path, const Output& output, BlobSource& blobs) {
    Result<> read;
    const auto fill = [&](std::ostream& file) {
      std::uint64_t left_bytes = output.contents.size - output.unstored_bytes;
      const Result<> copied = ForEachSavedPiece(output, blobs, [&](ByteView chunk) -> Result<> {
        AppendWithHoles(file, chunk, /*is_last=*/(left_bytes -= chunk.size()) == 0);
        if (!file) return FailWithErrno("cannot write " + path.native());
        return {};
      });
      if (file) read = copied;
      return copied;
    };
    Result<> written = MakeFolderOf(path);
    if (written) written = WriteUnsyncedUserFile(path, fill);
    done_.Note(std::move(path), written);
    return read;
  }

  Batch batch_;
  std::uint64_t batch_bytes_ = 0;
  std::deque<std::future<Outcome>> writing_;
  Outcome done_;
};

// Into stretches that take about equally long.
std::vector<std::span<const Output>> Divide(std::span<const Output> outputs) {
  std::uint64_t total = 0;
  for (const Output& output : outputs) total += output.contents.size + kBytesLikeOneFile;
  const std::uint64_t share = std::max(kBytesPerReader, total / kMostReaders + 1);
  std::vector<std::span<const Output>> stretches;
  while (!outputs.empty()) {
    std::size_t count = 0;
    for (std::uint64_t bytes = 0; count < outputs.size() && bytes < share; ++count) {
      bytes += outputs[count].contents.size + kBytesLikeOneFile;
    }
    stretches.push_back(outputs.first(count));
    outputs = outputs.subspan(count);
  }
  return stretches;
}

Result<> Read(std::span<const Output> outputs, BlobSource& blobs, Mirrors* mirrors, const fs::path& folder,
              OutputWriter& writer) {
  std::vector<FileRef> files;
  for (const Output& output : outputs) files.push_back(output.contents);
  for (std::size_t next = 0; const Output& output : outputs) {
    PrefetchFiles(blobs, files, next++);
    fs::path path = folder / output.SavedName();
    const bool may_be_mirrored = mirrors != nullptr && output.unstored_bytes == 0;
    if (may_be_mirrored && writer.AddNameless(path, TRY(mirrors->Take(output.contents, blobs)))) continue;
    TRY(writer.Add(std::move(path), output, blobs));
  }
  return {};
}

Result<> RemoveLinksInTheWay(const fs::path& folder, std::span<const Output> outputs, Console& console) {
  std::map<std::string, bool> are_folders;
  for (const Output& output : outputs) {
    const std::string name = output.SavedName();
    for (std::size_t end = 0; end != std::string::npos;) {
      end = name.find('/', end + 1);
      const auto [known, is_new] = are_folders.try_emplace(name.substr(0, end), false);
      const fs::path path = is_new ? folder / known->first : fs::path();
      if (struct stat status{}; is_new && lstat(path.c_str(), &status) == 0) {
        known->second = S_ISDIR(status.st_mode);
        if (!S_ISLNK(status.st_mode)) continue;
        std::error_code ignored;
        const fs::path target = fs::read_symlink(path, ignored);
        if (unlink(path.c_str()) != 0)
          return FailWithErrno("cannot put an output in place of the link " + path.native());
        console.Say(fmt::format("tine: the run's files replace the link {}; {} is as it was", Quoted(path.native()),
                                Quoted(target.native())));
      }
      if (!known->second) break;
    }
  }
  return {};
}

// A read-only output may be an earlier one's successor, though no receipt says so. If a file stays, its write fails.
void RemoveReadOnlyNamesakes(const fs::path& folder, std::span<const Output> outputs) {
  for (const Output& output : outputs) {
    if (!output.mode || (*output.mode & S_IWUSR) != 0) continue;
    const fs::path path = folder / output.SavedName();
    struct stat status{};
    if (lstat(path.c_str(), &status) == 0 && S_ISREG(status.st_mode) && (status.st_mode & S_IWUSR) == 0) {
      unlink(path.c_str());
    }
  }
}

// The owner may read each, or the receipt could not know it again.
void SetModes(const fs::path& folder, std::span<const Output> outputs, std::span<const fs::path> written) {
  if (std::ranges::none_of(outputs, [](const Output& output) { return output.mode.has_value(); })) return;
  const mode_t mask = umask(S_IRWXG | S_IRWXO);
  umask(mask);
  const std::set<fs::path> ours(written.begin(), written.end());
  for (const Output& output : outputs) {
    const fs::path path = folder / output.SavedName();
    // Some file systems have no permissions.
    if (output.mode && ours.contains(path)) chmod(path.c_str(), (*output.mode & ~mask) | S_IRUSR);
  }
}

}  // namespace

fs::path Output::SavedName() const { return (unstored_bytes == 0 ? "" : kAppendedFolder) / WithShortParts(name); }

Result<FileRef> Output::SavedContents(BlobSource& blobs) const {
  if (unstored_bytes == 0) return contents;
  HashingSink sink;
  FileWriter rest(sink);
  TRY(ForEachSavedPiece(*this, blobs, [&](ByteView piece) { return rest.Append(piece); }));
  return std::move(rest).Finish();
}

void TakeNotes(std::vector<Output>& outputs) {
  using abi::user_folder::kUnstoredSuffix;
  std::map<std::string_view, std::uint64_t> sizes;
  std::map<std::string_view, std::uint16_t> modes;
  std::erase_if(outputs, [&](const Output& output) {
    if (const std::optional<NotedMode> noted = ReadNotedMode(output.name, output.contents)) {
      modes[noted->output] = noted->mode;
      return true;
    }
    if (!output.name.ends_with(kUnstoredSuffix)) return false;
    sizes[output.name.substr(0, output.name.size() - kUnstoredSuffix.size())] = output.contents.size;
    return true;
  });
  for (Output& output : outputs) {
    if (const auto size = sizes.find(output.name); size != sizes.end()) output.unstored_bytes = size->second;
    if (const auto mode = modes.find(output.name); mode != modes.end()) output.mode = mode->second;
  }
}

bool IsChosen(const std::string& name, const std::string& glob) {
  const bool is_named = name.starts_with(glob) && (name.size() == glob.size() || name[glob.size()] == '/');
  return glob.empty() || is_named || fnmatch(glob.c_str(), name.c_str(), FNM_PATHNAME | FNM_LEADING_DIR) == 0;
}

std::vector<Output> ChooseOutputs(const RunRecord& record, const std::string& glob) {
  std::vector<Output> outputs;
  for (const RunRecord::NamedFile* file : InReadingOrder(record)) {
    if (IsKeptForReplay(file->first)) continue;
    if (IsChosen(file->first, glob) || file->first.ends_with(abi::user_folder::kUnstoredSuffix) ||
        ReadNotedMode(file->first, file->second)) {
      outputs.push_back({file->first, file->second});
    }
  }
  TakeNotes(outputs);
  return outputs;
}

Result<> WriteOutputs(const fs::path& folder, std::span<const Output> outputs, BlobSource& blobs, Console& console,
                      const OpenSource& open_another, Mirrors* mirrors) {
  for (const Output& output : outputs) {
    if (!IsPlainRelativeName(output.name)) {
      return Fail(ErrorKind::kBadInput, "the run has a file with the unsafe name {}", Quoted(output.name));
    }
    if (const fs::path shortened = WithShortParts(output.name); shortened.native() != output.name) {
      console.Say(fmt::format("tine: the name {} is too long for Linux, so that file is saved as {}",
                              Quoted(output.name), Quoted(shortened.native())));
    }
  }
  TRY(RemoveLinksInTheWay(folder, outputs, console));
  RemoveReadOnlyNamesakes(folder, outputs);
  const std::vector<std::span<const Output>> stretches = open_another ? Divide(outputs) : std::vector{outputs};
  std::vector<std::shared_ptr<BlobSource>> others;
  while (others.size() + 1 < stretches.size()) others.push_back(TRY(open_another()));
  std::vector<OutputWriter> writers(stretches.size());
  std::vector<Result<>> outcomes(stretches.size());  // Those of the sources come first.
  ForEachInParallel(stretches.size(), kMostReaders, [&](std::size_t i) {
    outcomes[i] = Read(stretches[i], i == 0 ? blobs : *others[i - 1], mirrors, folder, writers[i]);
  });
  std::vector<fs::path> written;
  for (OutputWriter& writer : writers) outcomes.push_back(writer.Finish(written));
  SetModes(folder, outputs, written);
  outcomes.push_back(SyncUserFiles(written, folder));
  for (const Result<>& outcome : outcomes) TRY(outcome);
  return {};
}

}  // namespace tine
