#include "execute/task/out_files.h"

#include <algorithm>
#include <ranges>
#include <set>

#include "base/quoted.h"
#include "base/relative_name.h"
#include "execute/task/task_fault.h"

namespace tine {
namespace {

constexpr std::uint64_t kMostFileBytes = 256ULL << 30;
constexpr std::size_t kMostNameBytes = 1024;
constexpr std::size_t kMostFilesOfOneTask = 1 << 18;
// Up to this many files of a task can each keep their last chunks in memory.
constexpr std::size_t kMostBufferedFiles = 64;

bool IsScratch(const std::string& name) { return name.starts_with('/'); }
std::string PathOf(const std::string& name) { return IsScratch(name) ? name : "/out/" + name; }

}  // namespace

Result<OutFiles::Table*> OutFiles::Inherited() {
  if (!inherited_) {
    const bool any = fork_ != nullptr && fork_->files.size > 0;
    inherited_ =
        any ? TRY(Decode<Table>(TRY(FileReader(blobs_, fork_->files, fork_->parent).ReadAll()), "table of files"))
            : Table();
  }
  return &*inherited_;
}

Result<const OutputFile*> OutFiles::FindOthers(const std::string& name) {
  for (const Table* table : {&joined_, TRY(Inherited())}) {
    if (const auto found = table->find(name); found != table->end()) return &found->second;
  }
  return nullptr;
}

Result<const OutputFile*> OutFiles::FindRival(const std::string& name) {
  const OutputFile* joined = RivalIn(joined_, name);
  return joined != nullptr ? joined : RivalIn(*TRY(Inherited()), name);
}

Result<std::optional<std::uint64_t>> OutFiles::Size(const std::string& name) {
  if (const auto draft = drafts_.find(name); draft != drafts_.end()) return draft->second.size();
  const OutputFile* file = TRY(FindOthers(name));
  return file != nullptr ? std::optional(file->contents.size) : std::nullopt;
}

Result<Blob> OutFiles::ReadSome(const std::string& name, std::uint64_t offset) {
  if (offset >= TRY(Size(name)).value_or(0)) return Blob();
  Blob chunk;
  if (const auto draft = drafts_.find(name); draft != drafts_.end()) {
    chunk = TRY(draft->second.Chunk(offset / kChunkBytes));
  } else {
    const OutputFile* file = TRY(FindOthers(name));
    chunk = TRY(FileReader(blobs_, file->contents, file->maker).Chunk(offset / kChunkBytes));
  }
  return Blob(ToBytes(chunk.bytes().subspan(offset % kChunkBytes)));
}

Result<std::vector<std::string>> OutFiles::Names() {
  std::set<std::string> names;
  for (const auto& [name, file] : *TRY(Inherited())) names.insert(name);
  for (const auto& [name, file] : joined_) names.insert(name);
  for (const auto& [name, draft] : drafts_) names.insert(name);
  return std::vector(names.begin(), names.end());
}

Result<> OutFiles::Claim(const std::string& name) {
  if (name.size() > kMostNameBytes || !IsPlainRelativeName(name.substr(IsScratch(name) ? 1 : 0))) {
    throw TaskFault{Quoted(name.substr(0, 100)) + " cannot be the name of an output"};
  }
  if (drafts_.size() == kMostFilesOfOneTask) throw TaskFault{"the task made too many files"};
  if (IsScratch(name)) TRY(Inherited())->erase(name);
  const OutputFile* first = TRY(FindRival(name));
  if (RivalIn(drafts_, name) != nullptr || (first != nullptr && IsScratch(name))) {
    throw TaskFault{fmt::format("{} mixes up a file and a folder", PathOf(name))};
  }
  if (first != nullptr && !remade_) remade_ = Conflict{.task = blobs_.task(), .other = first->maker, .file = name};
  return {};
}

Result<DraftFile*> OutFiles::Make(const std::string& name, std::uint64_t size, std::uint64_t kept_bytes) {
  if (size > kMostFileBytes) {
    throw TaskFault{fmt::format("{} would be larger than {} GiB", PathOf(name), kMostFileBytes >> 30)};
  }
  if (!drafts_.contains(name)) {
    const OutputFile* found = TRY(FindOthers(name));
    const OutputFile original = found != nullptr ? *found : OutputFile();
    TRY(Claim(name));
    DraftFile& copy = drafts_.try_emplace(name, blobs_).first->second;
    FileReader reader(blobs_, original.contents, original.maker);
    for (std::uint64_t at = 0; at < std::min(kept_bytes, original.contents.size); at += kChunkBytes) {
      TRY(copy.Write(at, TRY(reader.Chunk(at / kChunkBytes)).bytes()));
    }
  }
  DraftFile* draft = &drafts_.at(name);
  if (last_written_ != nullptr && last_written_ != draft && drafts_.size() > kMostBufferedFiles) {
    TRY(last_written_->Flush());
  }
  saved_table_.reset();
  return last_written_ = draft;
}

Result<bool> OutFiles::Remove(const std::string& name) {
  saved_table_.reset();
  last_written_ = nullptr;
  return drafts_.erase(name) > 0 || (IsScratch(name) && TRY(Inherited())->erase(name) > 0);
}

Result<bool> OutFiles::Rename(const std::string& from, const std::string& to) {
  if (!drafts_.contains(from) && (!IsScratch(from) || TRY(FindOthers(from)) == nullptr)) return false;
  if (from == to) return true;
  TRY(Make(from, 0));
  if (!TRY(Remove(to))) TRY(Claim(to));
  auto draft = drafts_.extract(from);
  draft.key() = to;
  drafts_.insert(std::move(draft));
  return true;
}

Result<FileRef> OutFiles::SaveTable() {
  if (saved_table_) return *saved_table_;
  Table table = *TRY(Inherited());
  table.insert(joined_.begin(), joined_.end());
  for (auto& [name, draft] : drafts_) table.try_emplace(name, blobs_.task(), TRY(draft.Seal()));
  saved_table_ = table.empty() ? FileRef() : TRY(WriteFile(blobs_, Encode(table)));
  return *saved_table_;
}

Result<std::optional<Conflict>> OutFiles::Check(const TaskId& child, const TaskResult& result) {
  if (result.conflict) return result.conflict;
  for (const auto& [name, file] : result.files) {
    if (const OutputFile* first = TRY(FindRival(name))) {
      return Conflict{.task = child, .other = first->maker, .file = name};
    }
    if (RivalIn(drafts_, name) != nullptr) return Conflict{.task = child, .other = blobs_.task(), .file = name};
  }
  return std::nullopt;
}

void OutFiles::Join(const Table& files) {
  for (const auto& [name, file] : files) {
    if (RivalIn(drafts_, name) != nullptr || RivalIn(joined_, name) != nullptr) continue;
    joined_.emplace(name, file);
    saved_table_.reset();
  }
}

Result<> OutFiles::Finish(TaskResult& result) && {
  for (auto& [name, draft] : drafts_) {
    if (!IsScratch(name) && TRY(FindRival(name)) == nullptr)
      result.files.try_emplace(name, blobs_.task(), TRY(draft.Seal()));
  }
  result.files.merge(joined_);
  if (!result.conflict) result.conflict = std::move(remade_);
  return {};
}

}  // namespace tine
