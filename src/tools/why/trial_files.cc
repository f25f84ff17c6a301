#include "tools/why/trial_files.h"

#include <sys/stat.h>

#include "data/store/file_cursor.h"
#include "execute/command/image_index.h"
#include "tools/replay/past_run.h"

namespace tine {

const CommandSetup& CommandOf(const TestSetup& setup) {
  static const CommandSetup kNone;
  for (const std::optional<CommandSetup>* command : {&setup.command, &setup.before, &setup.after}) {
    if (*command) return **command;
  }
  return kNone;
}

Result<TrialFiles> TrialFiles::Of(RunService& service, RunId run, const TestCase& test) {
  const std::shared_ptr<const SavedJob> saved = TRY(SavedJob::Read(service, run));
  std::shared_ptr<BlobSource> blobs = TRY(service.OpenBlobs(saved->manifest));
  return TrialFiles(service, run, test.task, RerunJob::Of(saved, test), std::move(blobs));
}

Result<TrialFiles> TrialFiles::Of(RunService& service, const Trial& trial) {
  if (!trial.run || !trial.test) return Fail(ErrorKind::kNotFound, "the trial has no run");
  return Of(service, *trial.run, *trial.test);
}

std::filesystem::path TrialFiles::folder() const {
  const std::optional<TestList>& list = rerun_.list();
  return list && list->commands ? list->commands->folder : "";
}

Result<Bytes> TrialFiles::Read(const FileRef& file, std::uint64_t offset, std::uint64_t size) const {
  FileCursor cursor(*blobs_, file);
  Bytes bytes;
  while (bytes.size() < size) Append(bytes, TRY(cursor.ReadUpTo(offset + bytes.size(), size - bytes.size())));
  return bytes;
}

Result<> TrialFiles::AddFilesOf(const FileRef& image, PackedFiles& files) const {
  const Bytes start = TRY(Read(image, 0, std::min<std::uint64_t>(image.size, sizeof(abi::ImageHeader))));
  const abi::ImageHeader header = TRY(ReadImageHeader(start, image.size));
  const Bytes index = TRY(Read(image, 0, abi::ImageIndexBytes(header)));
  TRY(CheckImageIndex(header, index));
  const std::uint64_t text = abi::ImageTextOffset(header);
  std::vector<std::string> paths(header.entry_count);  // Until its turn, each has its folder's.
  for (std::size_t i = 0; i < paths.size(); ++i) {
    abi::ImageEntry entry;
    std::memcpy(&entry, &index[sizeof header + (i * sizeof entry)], sizeof entry);
    const std::string path =
        std::move(paths[i]).append(AsText(index).substr(text + entry.name_offset, entry.name_bytes));
    if (S_ISLNK(entry.mode)) entry.start += text;
    if (!S_ISDIR(entry.mode)) files[path] = {path, image, entry};
    for (std::uint64_t k = 0; S_ISDIR(entry.mode) && k < entry.size; ++k) paths[entry.start + k] = path + "/";
  }
  return {};
}

Result<PackedFiles> TrialFiles::FilesApartFrom(const TrialFiles* other) const {
  PackedFiles files;
  for (const FileRef& image : CommandOf(rerun_.setup()).images) {
    const bool is_shared = other != nullptr && std::ranges::count(CommandOf(other->rerun_.setup()).images, image) > 0;
    if (!is_shared) TRY(AddFilesOf(image, files));
  }
  return files;
}

Result<bool> TrialFiles::HasAlike(const PackedFile& own, const TrialFiles& other, const PackedFile& others) const {
  constexpr std::uint64_t kMostComparedImageBytes = 64 << 20;
  constexpr std::uint64_t kBytesAtOnce = 1 << 20;
  const std::uint64_t size = own.entry.size;
  if (own.entry.mode != others.entry.mode || size != others.entry.size) return false;
  // In a large image, an equal size and time stand for equal contents, or this would read all of a team's tools.
  if (own.image.size > kMostComparedImageBytes && own.entry.time_ns == others.entry.time_ns) return true;
  for (std::uint64_t offset = 0; offset < size; offset += kBytesAtOnce) {
    const std::uint64_t count = std::min(kBytesAtOnce, size - offset);
    if (TRY(Read(own.image, own.entry.start + offset, count)) !=
        TRY(other.Read(others.image, others.entry.start + offset, count))) {
      return false;
    }
  }
  return true;
}

std::set<std::string> TrialFiles::FindOpened() const {
  std::set<std::string> paths;
  const auto replay = [&]() -> Result<> {
    const std::unique_ptr<SavedRun> saved = TRY(SavedRun::Open(*service_, run_));
    const std::unique_ptr<PastRun> past = TRY(PastRun::Open(*saved));
    const TaskSpec spec = TRY(past->Reach(task_));
    RunContext context = past->context();
    context.saved_output = nullptr;  // So that `before` runs too.
    context.on_opened = [&](std::string_view path) { paths.emplace(path); };
    TRY(TRY(Runner::Create(context))->Run(spec, *past->HostFor(task_, {}), {}));
    return {};
  };
  return replay() ? paths : std::set<std::string>();
}

}  // namespace tine
