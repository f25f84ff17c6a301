#include "tools/replay/export_file.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <map>
#include <set>

#include "base/error_code.h"
#include "base/format_versions.h"
#include "base/level.h"
#include "base/quoted.h"
#include "base/relative_name.h"
#include "data/store/nameless_file.h"
#include "data/store/scratch_blobs.h"
#include "runs/run/outputs.h"
#include "runs/run/run_id.h"

namespace tine {
namespace {

constexpr std::string_view kMagic = "tine run";
constexpr std::string_view kMagicInBackup = "tine bak";
constexpr std::string_view kManifestName = "description of the run";
// Enough for 64 GiB of large files. Beyond that, files are checked afresh.
constexpr std::uint64_t kMostCheckedMemoryBytes = 32 << 20;
constexpr std::uint64_t kMemoryBytesPerCheckedFile = 128;

// Little-endian, like every processor that Tine runs on.
struct Header {
  std::array<char, kMagic.size()> magic{};
  std::uint64_t version = 0;
  std::uint64_t manifest_bytes = 0;
  Hash manifest_hash;
};

bool CanRead(BlobSource& source, const FileRef& file) {
  return FileReader(source, file).ForEachChunk([](ByteView) { return Result<>(); }).has_value();
}

// Reads each blob of `source` only once, and keeps it in a temporary file that has no name.
class TrailCopy : public BlobSource {
 public:
  explicit TrailCopy(BlobSource& source) : source_(source) {}

  Result<Blob> Get(const Ref& ref) override {
    const auto kept = extents_.find(ref.hash);
    if (kept == extents_.end()) return Fetch(ref);
    Bytes bytes(kept->second.size);
    TRY(file_.ReadAt(kept->second.offset, bytes));
    if (HashBytes(bytes) != ref.hash) return Fail(ErrorKind::kUnavailable, "a temporary file is damaged; check TMPDIR");
    return Blob(std::move(bytes));
  }

  void Prefetch(std::span<const Ref> refs) override {
    std::vector<Ref> wanted;
    std::ranges::copy_if(refs, std::back_inserter(wanted),
                         [&](const Ref& ref) { return !extents_.contains(ref.hash); });
    if (!wanted.empty()) source_.Prefetch(wanted);
  }

 private:
  struct Extent {
    std::uint64_t offset = 0;
    std::uint64_t size = 0;
  };

  Result<Blob> Fetch(const Ref& ref) {
    std::error_code no_folder;
    if (!file_) file_ = TRY(CreateScratchFile(std::filesystem::temp_directory_path(no_folder)));
    Blob blob = TRY(source_.Get(ref));
    TRY(file_.WriteAt(end_, blob.bytes()));
    extents_[ref.hash] = {end_, blob.bytes().size()};
    end_ += blob.bytes().size();
    return blob;
  }

  BlobSource& source_;
  Fd file_;
  std::uint64_t end_ = 0;
  std::map<Hash, Extent> extents_;
};

// The oldest that will do, so that a run can be taken back to the release that made it.
std::uint64_t FormatFor(const Manifest& manifest, const Bytes& encoded) {
  if (!manifest.record.checkpoints.empty()) return kExportFormat;
  if (manifest.spec.job.tests || manifest.record.names.size > 0) return kExportFormatWithoutCheckpoints;
  return encoded == EncodeFixed(manifest) ? kOldestExportFormat : kExportFormatWithoutLists;
}

// They are only a cache, so those that have expired or are damaged are left out.
void DropLostCheckpoints(Manifest& manifest, BlobSource& source) {
  RunRecord& record = manifest.record;
  std::set<FileRef> lost;
  for (const KeptCheckpoints& kept : record.checkpoints) lost.insert(kept.pack);
  for (const Pack& pack : record.packs) {
    const bool has_expired = manifest.files_expired && IsOfPassedTasks(pack.group);
    if (lost.contains(pack.file) && !has_expired && CanRead(source, pack.file)) lost.erase(pack.file);
  }
  // They come after the packs that files name by number.
  std::erase_if(record.packs, [&](const Pack& pack) { return lost.contains(pack.file); });
  std::erase_if(record.checkpoints, [&](const KeptCheckpoints& kept) { return lost.contains(kept.pack); });
  if (record.packs.empty()) record.pack_numbers.clear();
}

// An export is whole, so expired files are made again. Their packs cannot be: those depended on timing.
// Returns what it has written to `sink`.
Result<std::set<FileRef>> PackExpiredFiles(Manifest& manifest, BlobSource& source, BlobSink& sink) {
  RunRecord& record = manifest.record;
  const std::vector<FileRef> stored = manifest.Files();
  std::map<std::string, OutputFile> files;
  PackedFiles kept{.packs = record.packs, .checkpoints = record.checkpoints};
  for (std::size_t place = 0; const auto& [name, contents] : record.files) {
    files[name] = {record.makers.empty() ? TaskId() : record.makers[place], contents};
    const std::uint32_t number = record.PackNumberAt(place++);
    if (number == 0) kept.unpacked.insert(contents);
    if (number != 0 && !IsOfPassedTasks(record.packs[number - 1].group)) kept.pack_of[contents] = number - 1;
  }
  TRY(SaveOutputs(files, std::move(kept), source, sink, record, PackGroup::kFirstPassed));
  manifest.files_expired = false;
  const std::vector<FileRef> all = manifest.Files();
  std::set<FileRef> written(all.begin(), all.end());
  for (const FileRef& file : stored) written.erase(file);
  return written;
}

std::vector<FileRef> FilesWithin(const Manifest& manifest, ExportKind kind) {
  std::vector<FileRef> files = manifest.Files();
  if (kind == ExportKind::kInBackup) {
    std::erase_if(files, [apart = FilesKeptApart(manifest.spec)](const FileRef& file) { return apart.contains(file); });
  }
  return files;
}

// What no run that Tine made could have.
Result<> CheckSense(const Manifest& manifest) {
  const RunSpec& spec = manifest.spec;
  if (manifest.share || !IsFinished(manifest.record.status) || spec.job.program.size == 0 ||
      ParseRunId(ToString(manifest.id)) != manifest.id ||
      spec.given_log.value_or(manifest.input_log) != manifest.input_log) {
    return Fail(ErrorKind::kBadInput, "it does not describe a finished run");
  }
  for (const auto* files : {&spec.job.inputs, &manifest.record.files}) {
    for (const auto& [name, file] : *files) {
      if (!IsPlainRelativeName(name)) {
        return Fail(ErrorKind::kBadInput, "it has a file with the unsafe name {}", Quoted(name));
      }
    }
  }
  if (manifest.input_log.size > kMostBytesReadAtOnce) return Fail(ErrorKind::kBadInput, "its input log is too large");
  return {};
}

// The writer's check as well as the reader's.
Result<Manifest> DecodeManifest(ByteView encoded) {
  if (encoded.size() > kMostBytesReadAtOnce) return Fail(ErrorKind::kBadInput, "its list of outputs is too long");
  Manifest manifest = TRY(Decode<Manifest>(encoded, kManifestName, /*element_bytes=*/4 * encoded.size() + (64 << 20)));
  TRY(CheckSense(manifest));
  return manifest;
}

Result<std::vector<Hash>> HashChunks(const Fd& fd, std::uint64_t offset, std::uint64_t size) {
  std::vector<Hash> hashes;
  Bytes chunk;
  for (std::uint64_t done = 0; done < size; done += kChunkBytes) {
    chunk.resize(std::min(kChunkBytes, size - done));
    TRY(fd.ReadAt(offset + done, chunk));
    hashes.push_back(HashBytes(chunk));
  }
  return hashes;
}

// None, if it has the wrong size.
Result<std::vector<Hash>> HashChunksApart(const std::filesystem::path& path, const FileRef& file) {
  const Fd fd = TRY(Fd::Open(path, O_RDONLY | O_NONBLOCK));
  struct stat status{};
  if (fstat(fd.get(), &status) != 0) return FailWithErrno("cannot read " + path.native());
  return HashChunks(fd, 0, std::cmp_equal(status.st_size, file.size) ? file.size : 0);
}

}  // namespace

std::set<FileRef> FilesKeptApart(const RunSpec& spec) {
  std::set<FileRef> files;
  for (const FileRef& file : spec.Files()) {
    if (file.size > kChunkBytes) files.insert(file);
  }
  return files;
}

std::filesystem::path PathInBackup(const std::filesystem::path& backup, const FileRef& file) {
  return backup / "files" / fmt::format("{}-{}", file.root.Hex(), file.size);
}

bool IsWholeInBackup(const std::filesystem::path& backup, const FileRef& file) {
  Result<std::vector<Hash>> hashes = HashChunksApart(PathInBackup(backup, file), file);
  MemoryBlobs indexes;
  return hashes && IndexChunks(indexes, *std::move(hashes), file.size) == file;
}

Result<> WriteContents(BlobSource& source, const FileRef& file, std::ostream& out) {
  return FileReader(source, file).ForEachChunk([&](ByteView chunk) -> Result<> {
    if (!(out << AsText(chunk))) return FailWithErrno("cannot write the file");
    return {};
  });
}

Result<> WriteExport(SavedRun& saved, ExportKind kind, ExportedTrail trail, std::ostream& out) {
  Manifest manifest = saved.manifest();
  manifest.acknowledged = false;
  manifest.replicas.clear();
  DropLostCheckpoints(manifest, saved);
  std::error_code no_folder;
  ScratchBlobs scratch(std::filesystem::temp_directory_path(no_folder), Pack::kFullBytes);
  const std::set<FileRef> remade =
      manifest.files_expired ? TRY(PackExpiredFiles(manifest, saved, scratch)) : std::set<FileRef>();
  TrailCopy spool(saved.trail());
  BlobSource& trail_source = trail == ExportedTrail::kCopiedFirst ? spool : saved.trail();
  if (trail == ExportedTrail::kNone ||
      !std::ranges::all_of(manifest.trail.Files(), std::bind_front(CanRead, std::ref(trail_source)))) {
    manifest.trail = {};
  }
  const Bytes encoded = Encode(manifest);
  if (const Result<Manifest> read = DecodeManifest(encoded); !read) {
    return Fail(ErrorKind::kAbort, "no import could read run {}: {}", ToString(manifest.id), read.error().message);
  }
  Header header{
      .version = FormatFor(manifest, encoded), .manifest_bytes = encoded.size(), .manifest_hash = HashBytes(encoded)};
  std::ranges::copy(kind == ExportKind::kWhole ? kMagic : kMagicInBackup, header.magic.begin());
  out << AsText(BytesOf(header)) << AsText(encoded);
  const std::vector<FileRef> files = FilesWithin(manifest, kind);
  for (std::size_t next = 0; const FileRef& file : files) {
    PrefetchFiles(saved, files, next++);
    BlobSource& stored = std::ranges::count(manifest.trail.Files(), file) > 0 ? trail_source : saved;
    BlobSource& source = remade.contains(file) ? scratch : stored;
    TRY(saved.Explained(file, WriteContents(source, file, out)));
  }
  return {};
}

Result<ExportFile> ExportFile::Open(const std::filesystem::path& path, CheckedFiles& apart) {
  Result<Fd> fd = Fd::Open(path, O_RDONLY | O_NONBLOCK);
  if (!fd) return Fail(ErrorKind::kBadInput, "{}; check the path", fd.error().message);
  ExportFile file;
  const Result<> checked = [&]() -> Result<> {
    TRY(file.Scan(*std::move(fd)));
    if (file.kind_ == ExportKind::kInBackup) TRY(file.ScanApart(path.parent_path(), apart));
    return file.CheckContents();
  }();
  if (checked) return file;
  return Fail(ErrorKind::kBadInput, "cannot import {}: {}{}", path.native(), checked.error().message,
              checked.error().code == ErrorCode::kOtherFormat ? "" : "; make it again with `tine export`");
}

Result<ExportFile> ExportFile::CheckHashes(const std::filesystem::path& path) {
  ExportFile file;
  TRY(file.Scan(TRY(Fd::Open(path, O_RDONLY | O_NONBLOCK))));
  return file;
}

Result<Manifest> ExportFile::ReadBack(const std::filesystem::path& path, BlobSource& original) {
  ExportFile file;
  const Result<> checked = [&]() -> Result<> {
    TRY(file.Scan(TRY(Fd::Open(path, O_RDONLY | O_NONBLOCK))));
    if (file.kind_ == ExportKind::kInBackup) file.original_ = &original;
    return file.CheckContents();
  }();
  if (checked) return std::move(file.manifest_);
  return Fail(ErrorKind::kAbort, "{} was written, but could not be imported: {}; check its disk, and keep the run",
              path.native(), checked.error().message);
}

Result<> ExportFile::Scan(Fd fd) {
  fd_ = std::move(fd);
  TRY(ReadManifest());
  manifest_.acknowledged = false;
  manifest_.replicas.clear();
  for (const FileRef& file : FilesWithin(manifest_, kind_)) {
    const std::uint64_t offset = TRY(Skip(file.size));
    const std::vector<Hash> hashes = TRY(HashChunks(fd_, offset, file.size));
    if (!TRY(AddChunks(file, hashes, {.offset = offset}))) {
      return Fail(ErrorKind::kBadInput, "{} does not match its hash", NameOfFile(manifest_, file));
    }
  }
  if (position_ != size_) return Fail(ErrorKind::kBadInput, "it has {} bytes too many", size_ - position_);
  return {};
}

Result<> ExportFile::CheckContents() {
  TRY(CheckPackedFiles(manifest_.record, *this));
  std::uint64_t steps = 0;
  TRY(VisitSteps(manifest_.record, *this, [&](const Step& /*step*/) { ++steps; }));
  if (steps != manifest_.record.step_count) {
    return Fail(ErrorKind::kBadInput, "its list of steps is not as long as its record says");
  }
  TRY(InputLog::Load(*this, manifest_.input_log));
  return {};
}

Result<> ExportFile::ReadManifest() {
  struct stat status{};
  if (fstat(fd_.get(), &status) != 0 || !S_ISREG(status.st_mode)) {
    return Fail(ErrorKind::kBadInput, "it is not a regular file");
  }
  size_ = status.st_size;
  Bytes start(std::min<std::uint64_t>(size_, kMagic.size()));
  TRY(fd_.ReadAt(0, start));
  if (AsText(start) == kMagicInBackup) {
    kind_ = ExportKind::kInBackup;
  } else if (!kMagic.starts_with(AsText(start))) {
    return Fail(ErrorKind::kBadInput, "it is not an exported run");
  }
  Header header;
  std::memcpy(&header, TRY(Take(sizeof header)).data(), sizeof header);
  if (header.version < kOldestExportFormat || header.version > kExportFormat) {
    return Fail(ErrorKind::kBadInput, ErrorCode::kOtherFormat,
                "its format is version {}, and Tine {} reads {} to {}; unless it is damaged, use {} release",
                header.version, OwnRelease(), kOldestExportFormat, kExportFormat,
                header.version > kExportFormat ? "a later" : "an earlier");
  }
  const Bytes encoded = header.manifest_bytes <= kMostBytesReadAtOnce ? TRY(Take(header.manifest_bytes)) : Bytes();
  if (HashBytes(encoded) != header.manifest_hash) {
    return Fail(ErrorKind::kBadInput, "the {} does not match its hash", kManifestName);
  }
  manifest_ = TRY(DecodeManifest(encoded));
  return {};
}

Result<> ExportFile::ScanApart(const std::filesystem::path& folder, CheckedFiles& checked) {
  if (checked.memory_bytes > kMostCheckedMemoryBytes) checked = {};
  for (const FileRef& file : FilesKeptApart(manifest_.spec)) {
    const std::filesystem::path& path = apart_paths_.emplace_back(PathInBackup(folder, file));
    const bool is_new = !checked.chunks.contains(file);
    std::vector<Hash> hashes = is_new ? TRY(HashChunksApart(path, file)) : checked.chunks.at(file);
    if (!TRY(AddChunks(file, hashes, {.apart = static_cast<std::uint32_t>(apart_paths_.size())}))) {
      return Fail(ErrorKind::kBadInput, "{}, in {}, does not match its hash", NameOfFile(manifest_, file),
                  path.native());
    }
    if (!is_new) continue;
    checked.memory_bytes += kMemoryBytesPerCheckedFile + hashes.size() * sizeof(Hash);
    checked.chunks.emplace(file, std::move(hashes));
  }
  return {};
}

Result<bool> ExportFile::AddChunks(const FileRef& file, const std::vector<Hash>& hashes, Extent first) {
  for (std::uint64_t done = 0; const Hash& hash : hashes) {
    const auto size = static_cast<std::uint32_t>(std::min(kChunkBytes, file.size - done));
    chunks_.emplace(hash, Extent{first.offset + done, size, first.apart});
    done += size;
  }
  return hashes.size() == file.chunk_count() && TRY(IndexChunks(indexes_, hashes, file.size)) == file;
}

Result<std::uint64_t> ExportFile::Skip(std::uint64_t size) {
  if (size > size_ - position_) return Fail(ErrorKind::kBadInput, "it is cut short, after {} bytes", size_);
  return std::exchange(position_, position_ + size);
}

Result<Bytes> ExportFile::Take(std::uint64_t size) {
  const std::uint64_t offset = TRY(Skip(size));
  Bytes bytes(size);
  TRY(fd_.ReadAt(offset, bytes));
  return bytes;
}

Result<Blob> ExportFile::Get(const Ref& ref) {
  const auto chunk = chunks_.find(ref.hash);
  if (chunk == chunks_.end()) {
    const Result<Blob> index = indexes_.Get(ref);
    return index || original_ == nullptr ? index : original_->Get(ref);
  }
  const auto [offset, size, apart] = chunk->second;
  const Result<Fd> other = apart == 0 ? Fd() : Fd::Open(apart_paths_[apart - 1], O_RDONLY | O_NONBLOCK);
  if (!other) return Fail(ErrorKind::kBadInput, "{}; try again", other.error().message);
  Bytes bytes(size);
  if (!(apart == 0 ? fd_ : *other).ReadAt(offset, bytes) || HashBytes(bytes) != ref.hash) {
    return Fail(ErrorKind::kBadInput, "the file changed while it was being imported; try again when it is complete");
  }
  return Blob(std::move(bytes));
}

}  // namespace tine
