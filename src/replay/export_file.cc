#include "replay/export_file.h"

#include <fcntl.h>
#include <sys/stat.h>

#include "base/quoted.h"
#include "base/relative_name.h"
#include "run/run_id.h"

namespace tine {
namespace {

constexpr std::string_view kMagic = "tine run";

constexpr std::uint64_t kMostManifestBytes = 256 << 20;

// Little-endian, like every processor that Tine runs on.
struct Header {
  std::array<char, kMagic.size()> magic{};
  std::uint64_t version = kExportVersion;
  std::uint64_t manifest_bytes = 0;
  Hash manifest_hash;
};

bool CanRead(BlobSource& source, const FileRef& file) {
  return FileReader(source, file).ForEachChunk([](ByteView) { return Result<>(); }).has_value();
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
  return {};
}

}  // namespace

Result<> WriteExport(SavedRun& saved, bool with_trail, std::ostream& out) {
  Manifest manifest = saved.manifest();
  manifest.acknowledged = false;
  manifest.replicas.clear();
  if (!with_trail || !std::ranges::all_of(manifest.trail.Files(), std::bind_front(CanRead, std::ref(saved.trail())))) {
    manifest.trail = {};
  }
  const Bytes encoded = Encode(manifest);
  Header header{.manifest_bytes = encoded.size(), .manifest_hash = HashBytes(encoded)};
  std::ranges::copy(kMagic, header.magic.begin());
  out << AsText(BytesOf(header)) << AsText(encoded);
  for (const FileRef& file : manifest.Files()) {
    BlobSource& source = std::ranges::count(manifest.trail.Files(), file) > 0 ? saved.trail() : saved;
    TRY(saved.Explained(file, FileReader(source, file).ForEachChunk([&](ByteView chunk) -> Result<> {
      if (!(out << AsText(chunk))) return FailWithErrno("cannot write the file");
      return {};
    })));
  }
  return {};
}

Result<ExportFile> ExportFile::Open(const std::filesystem::path& path) {
  Result<Fd> fd = Fd::Open(path, O_RDONLY | O_NONBLOCK);
  if (!fd) return Fail(ErrorKind::kBadInput, "{}; check the path", fd.error().message);
  ExportFile file;
  file.fd_ = *std::move(fd);
  if (const Result<> checked = file.Check(); !checked) {
    return Fail(ErrorKind::kBadInput, "cannot import {}: {}; make it again with `tine export`", path.native(),
                checked.error().message);
  }
  return file;
}

Result<> ExportFile::Check() {
  struct stat status{};
  if (fstat(fd_.get(), &status) != 0 || !S_ISREG(status.st_mode)) {
    return Fail(ErrorKind::kBadInput, "it is not a regular file");
  }
  size_ = status.st_size;
  TRY(ReadManifest());
  TRY(CheckSense(manifest_));
  manifest_.acknowledged = false;
  manifest_.replicas.clear();
  for (const FileRef& file : manifest_.Files()) TRY(ScanFile(file));
  if (position_ != size_) return Fail(ErrorKind::kBadInput, "it has {} bytes too many", size_ - position_);
  if (TRY(ReadSteps(manifest_.record, *this)).size() != manifest_.record.step_count) {
    return Fail(ErrorKind::kBadInput, "its list of steps is not as long as its record says");
  }
  TRY(InputLog::Load(*this, manifest_.input_log));
  return {};
}

Result<> ExportFile::ReadManifest() {
  Bytes start(std::min<std::uint64_t>(size_, kMagic.size()));
  TRY(fd_.ReadAt(0, start));
  if (!kMagic.starts_with(AsText(start))) return Fail(ErrorKind::kBadInput, "it is not an exported run");
  Header header;
  std::memcpy(&header, TRY(Take(sizeof header)).data(), sizeof header);
  if (header.version != kExportVersion) {
    return Fail(ErrorKind::kBadInput, "its format is version {}, and this Tine reads {}", header.version,
                kExportVersion);
  }
  const Bytes encoded = header.manifest_bytes <= kMostManifestBytes ? TRY(Take(header.manifest_bytes)) : Bytes();
  if (HashBytes(encoded) != header.manifest_hash) {
    return Fail(ErrorKind::kBadInput, "the description of the run does not match its hash");
  }
  manifest_ =
      TRY(Decode<Manifest>(encoded, "description of the run", /*element_bytes=*/4 * encoded.size() + (64 << 20)));
  return {};
}

Result<> ExportFile::ScanFile(const FileRef& file) {
  std::vector<Hash> hashes;
  for (std::uint64_t done = 0; done < file.size; done += kChunkBytes) {
    const Extent extent{position_, std::min(kChunkBytes, file.size - done)};
    hashes.push_back(HashBytes(TRY(Take(extent.size))));
    chunks_.emplace(hashes.back(), extent);
  }
  if (TRY(IndexChunks(indexes_, std::move(hashes), file.size)) == file) return {};
  return Fail(ErrorKind::kBadInput, "{} does not match its hash", NameOfFile(manifest_, file));
}

Result<Bytes> ExportFile::Take(std::uint64_t size) {
  if (size > size_ - position_) return Fail(ErrorKind::kBadInput, "it is cut short, after {} bytes", size_);
  Bytes bytes(size);
  TRY(fd_.ReadAt(std::exchange(position_, position_ + size), bytes));
  return bytes;
}

Result<Blob> ExportFile::Get(const Ref& ref) {
  const auto chunk = chunks_.find(ref.hash);
  if (chunk == chunks_.end()) return indexes_.Get(ref);
  Bytes bytes(chunk->second.size);
  if (!fd_.ReadAt(chunk->second.offset, bytes) || HashBytes(bytes) != ref.hash) {
    return Fail(ErrorKind::kBadInput, "the file changed while it was being imported; try again when it is complete");
  }
  return Blob(std::move(bytes));
}

}  // namespace tine
