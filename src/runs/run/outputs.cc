#include "runs/run/outputs.h"

#include <algorithm>
#include <set>

#include "base/memory/budget.h"
#include "base/quoted.h"
#include "execute/task/coverage_sum.h"

namespace tine {
namespace {

constexpr std::size_t kFilesAhead = 2048;
constexpr std::size_t kMostOpenPacks = 2;

// Call it before reading each of `files` in turn.
void PrefetchRoots(std::span<const OutputFile* const> files, std::size_t next, BlobSource& source) {
  if (next % kFilesAhead != 0) return;
  std::vector<Ref> roots;
  for (const OutputFile* file : files.subspan(next, std::min(2 * kFilesAhead, files.size() - next))) {
    roots.push_back({file->contents.root, file->maker});
  }
  source.Prefetch(roots);
}

Result<> WritePacks(std::span<const OutputFile* const> files, BlobSource& source, BlobSink& sink, PackGroup group,
                    PackedFiles& packed) {
  for (std::size_t next = 0; next < files.size();) {
    PackWriter writer(sink);
    std::vector<FileRef> contents;
    for (; next < files.size() && !writer.is_full(); ++next) {
      PrefetchRoots(files, next, source);
      TRY(writer.AddFile(source, files[next]->contents, files[next]->maker));
      contents.push_back(files[next]->contents);
    }
    Pack pack = TRY(std::move(writer).Finish());
    pack.group = group;
    packed.Add(pack, contents);
  }
  return {};
}

std::vector<std::vector<const RunRecord::NamedFile*>> FilesByPackNumber(const RunRecord& record) {
  std::vector<std::vector<const RunRecord::NamedFile*>> by_pack(record.packs.size() + 1);
  for (std::size_t place = 0; const auto& file : record.files) by_pack[record.PackNumberAt(place++)].push_back(&file);
  return by_pack;
}

std::size_t KeyOf(const Hash& root) { return std::hash<Hash>()(root); }

}  // namespace

void PackedFiles::Add(const Pack& pack, std::span<const FileRef> files) {
  for (const FileRef& file : files) {
    const auto [found, is_new] = pack_of.try_emplace(file, packs.size());
    // The same bytes may be a passing task's, whose pack may be let go, and a failing one's.
    const auto may_go = [](const Pack& one) { return IsOfPassedTasks(one.group); };
    if (!is_new && found->second < packs.size() && may_go(packs[found->second]) && !may_go(pack)) {
      found->second = packs.size();
    }
  }
  packs.push_back(pack);
}

void PackedFiles::ForgetWhatMustNotExpire(const TaskResult& root) {
  std::set<TaskId> failed;
  if (root.outcome != Outcome::kOk || root.exit_code != 0) failed.insert(TaskId::Root());
  for (const Step& step : root.transcript.steps) {
    if (step.failure) failed.insert(step.task.Name());
  }
  if (failed.empty()) return;
  for (const auto& [name, file] : root.files) {
    const auto found = pack_of.find(file.contents);
    if (found == pack_of.end() || !IsOfPassedTasks(packs[found->second].group)) continue;
    if (!file.maker.empty() && failed.contains(file.maker.Name())) pack_of.erase(found);
  }
}

Result<> CopyOutput(const OutputFile& file, BlobSource& source, BlobSink& sink) {
  FileWriter writer(sink);
  TRY(FileReader(source, file.contents, file.maker).ForEachChunk([&](ByteView chunk) { return writer.Append(chunk); }));
  if (TRY(std::move(writer).Finish()) == file.contents) return {};
  return Fail(ErrorKind::kUnavailable, "an output file has changed in memory; check that host's memory");
}

Result<> SaveOutputs(const std::map<std::string, OutputFile>& files, PackedFiles packed, BlobSource& source,
                     BlobSink& sink, RunRecord& record, PackGroup group) {
  std::vector<const OutputFile*> rest;
  std::set<FileRef> seen;
  for (const auto& [name, file] : files) {
    if (!packed.Has(file.contents) && seen.insert(file.contents).second) rest.push_back(&file);
  }
  // Coverage is large, and compresses to a fortieth.
  if (rest.size() > kMostUnpackedFiles || files.contains(kCoverageSumName))
    TRY(WritePacks(std::exchange(rest, {}), source, sink, group, packed));
  for (std::size_t next = 0; next < rest.size(); ++next) {
    PrefetchRoots(rest, next, source);
    TRY(CopyOutput(*rest[next], source, sink));
  }

  record.files.clear();
  record.packs.clear();
  record.pack_numbers.clear();
  record.makers.clear();
  std::map<FileRef, std::uint32_t> numbers;
  for (const auto& [name, file] : files) {
    record.files.emplace_hint(record.files.end(), name, file.contents);
    const auto found = packed.pack_of.find(file.contents);
    if (found == packed.pack_of.end()) {
      record.pack_numbers.push_back(0);
      continue;
    }
    const Pack& pack = packed.packs[found->second];
    const auto [number, is_new] = numbers.try_emplace(pack.file, record.packs.size() + 1);
    if (is_new) record.packs.push_back(pack);
    record.pack_numbers.push_back(number->second);
    if (!IsOfPassedTasks(pack.group)) continue;
    record.makers.resize(files.size());
    record.makers[record.files.size() - 1] = file.maker;
  }
  record.checkpoints = std::move(packed.checkpoints);
  std::set<FileRef> with_checkpoints;
  for (const KeptCheckpoints& kept : record.checkpoints) with_checkpoints.insert(kept.pack);
  std::ranges::copy_if(packed.packs, std::back_inserter(record.packs),
                       [&](const Pack& pack) { return with_checkpoints.contains(pack.file); });
  if (record.packs.empty()) record.pack_numbers.clear();
  return {};
}

std::vector<const RunRecord::NamedFile*> InReadingOrder(const RunRecord& record) {
  const auto by_pack = FilesByPackNumber(record);
  std::vector<const RunRecord::NamedFile*> files;
  for (const auto& some : by_pack) files.insert(files.end(), some.begin(), some.end());
  return files;
}

UnpackedBlobs::UnpackedBlobs(const RunRecord& record, std::shared_ptr<BlobSource> stored, SourceOf source_of,
                             bool files_expired)
    : stored_(std::move(stored)), source_of_(std::move(source_of)), packs_(record.packs) {
  for (std::size_t place = 0; const auto& [name, file] : record.files) {
    const std::uint32_t number = record.PackNumberAt(place++);
    if (number == 0 || (files_expired && IsOfPassedTasks(packs_[number - 1].group))) continue;
    roots_.push_back({KeyOf(file.root), file.size, number - 1});
  }
  std::ranges::sort(roots_);
  roots_.erase(std::unique(roots_.begin(), roots_.end()), roots_.end());
}

Result<Blob> UnpackedBlobs::Get(const Ref& ref) {
  // Whichever pack gives an index, the blobs below it are sure to be only in that of its own file.
  for (Root& root : RootsLike(ref.hash)) TRY(NoteBlobsBelow(ref.hash, root));
  if (const auto open = FindOpen(ref.hash); open != open_.end()) return TRY(Open(open->pack))->Get(ref);
  for (const std::size_t pack : PacksThatMayHave(ref.hash)) {
    if (PackReader* reader = TRY(Open(pack)); reader->Contains(ref.hash)) return reader->Get(ref);
  }
  return stored_->Get(ref);
}

void UnpackedBlobs::Prefetch(std::span<const Ref> refs) {
  std::vector<Ref> unpacked;
  std::ranges::copy_if(refs, std::back_inserter(unpacked), [&](const Ref& ref) {
    return FindOpen(ref.hash) == open_.end() && PacksThatMayHave(ref.hash).empty();
  });
  if (!unpacked.empty()) stored_->Prefetch(unpacked);
}

Result<> UnpackedBlobs::NoteBlobsBelow(const Hash& hash, Root& root) {
  if (root.file_bytes <= kChunkBytes || root.is_noted) return {};
  PackReader* reader = TRY(Open(root.pack));
  if (!reader->Contains(hash)) return {};  // Only their keys are the same.
  std::vector<Key>& keys = inner_keys_[root.pack];
  for (const Hash& below : TRY(FileReader(*reader, {root.file_bytes, hash}).ListBlobs())) keys.push_back(KeyOf(below));
  std::ranges::sort(keys);
  keys.erase(std::ranges::unique(keys).begin(), keys.end());
  keys.shrink_to_fit();
  root.is_noted = true;
  return {};
}

Result<PackReader*> UnpackedBlobs::Open(std::size_t pack) {
  if (const auto found = std::ranges::find(open_, pack, &OpenPack::pack); found != open_.end()) {
    open_.splice(open_.begin(), open_, found);
    return &found->reader;
  }
  std::shared_ptr<BlobSource> source = source_of_ ? source_of_(packs_[pack].group) : stored_;
  PackReader reader = TRY(PackReader::Open(*source, packs_[pack], 4 * BufferBytes(Pack::kFullBytes / 3)));
  if (open_.size() == kMostOpenPacks) open_.pop_back();
  return &open_.emplace_front(pack, std::move(source), std::move(reader)).reader;
}

std::list<UnpackedBlobs::OpenPack>::iterator UnpackedBlobs::FindOpen(const Hash& hash) {
  return std::ranges::find_if(open_, [&](const OpenPack& open) { return open.reader.Contains(hash); });
}

std::span<UnpackedBlobs::Root> UnpackedBlobs::RootsLike(const Hash& hash) {
  return std::ranges::equal_range(roots_, KeyOf(hash), {}, &Root::key);
}

std::vector<std::size_t> UnpackedBlobs::PacksThatMayHave(const Hash& hash) {
  std::vector<std::size_t> packs;
  for (const Root& root : RootsLike(hash)) packs.push_back(root.pack);
  if (!packs.empty()) return packs;
  for (const auto& [pack, keys] : inner_keys_) {
    if (std::ranges::binary_search(keys, KeyOf(hash))) packs.push_back(pack);
  }
  return packs;
}

Result<> CheckPackedFiles(const RunRecord& record, BlobSource& stored) {
  const auto by_pack = FilesByPackNumber(record);
  for (std::size_t number = 1; number < by_pack.size(); ++number) {
    PackReader reader = TRY(PackReader::Open(stored, record.packs[number - 1], 2 * Pack::kFullBytes));
    for (const RunRecord::NamedFile* file : by_pack[number]) {
      Result<std::vector<Hash>> hashes = FileReader(reader, file->second).ListBlobs();
      std::unordered_set<Hash> seen;
      const auto is_whole = [&](const Hash& hash) { return !seen.insert(hash).second || reader.Get({hash}); };
      if (!hashes || !std::ranges::all_of(*hashes, is_whole)) {
        return Fail(ErrorKind::kBadInput, "output {} does not match its hash", Quoted(file->first));
      }
    }
  }
  return {};
}

}  // namespace tine
