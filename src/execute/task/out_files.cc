#include "execute/task/out_files.h"

#include <algorithm>
#include <ranges>
#include <set>

#include "base/quoted.h"
#include "base/relative_name.h"
#include "execute/task/folders.h"
#include "execute/task/task_fault.h"

namespace tine {
namespace {

constexpr std::uint64_t kMostFileBytes = DraftFile::kMostBytes;
constexpr std::size_t kMostNameBytes = 4096;
constexpr std::size_t kMostNameBytesOfRules13 = 1024;
constexpr std::size_t kMostFilesOfOneTask = 1 << 18;
// Up to this many files of a task can each keep their last chunks in memory.
constexpr std::size_t kMostBufferedFiles = 64;

bool IsScratch(const std::string& name) { return name.starts_with('/'); }
std::string PathOf(const std::string& name) { return IsScratch(name) ? name : "/out/" + name; }

bool CanNameFile(const std::string& name) {
  return name.size() <= kMostNameBytes && IsPlainRelativeName(name.substr(IsScratch(name) ? 1 : 0));
}

void CheckSize(const std::string& name, std::uint64_t size) {
  if (size <= kMostFileBytes) return;
  throw TaskFault{fmt::format("{} would be larger than {} GiB", PathOf(name), kMostFileBytes >> 30)};
}

// The deepest folder that has all of them. If that has no rival, then nor has any of them.
std::optional<std::string> FolderOfAll(const OutFiles::Table& files) {
  if (files.size() < 2) return std::nullopt;
  const std::string& first = files.begin()->first;
  const std::string_view shared(first.begin(), std::ranges::mismatch(first, files.rbegin()->first).in1);
  const std::size_t end = shared.rfind('/');
  return end == std::string_view::npos ? std::nullopt : std::optional(first.substr(0, end));
}

}  // namespace

Result<std::shared_ptr<const FileTables::Inherited>> OutFiles::ReadInherited() {
  FileTables own;
  return (tables_ != nullptr ? *tables_ : own).Read(fork_->files, fork_->parent, blobs_);
}

Result<const OutFiles::Table*> OutFiles::Inherited() {
  static const Table* const kNone = new Table();  // Never destroyed: tasks may be running at exit.
  if (fork_ == nullptr || fork_->files.size == 0) return kNone;
  if (!inherited_) {
    const auto all = TRY(ReadInherited());
    inherited_ = std::shared_ptr<const Table>(all, &all->files);
  }
  return inherited_.get();
}

Result<bool> OutFiles::Disinherit(const std::string& name) {
  if (!IsScratch(name) || !TRY(Inherited())->contains(name)) return false;
  if (!own_inherited_) inherited_ = own_inherited_ = std::make_shared<Table>(*inherited_);
  own_inherited_->erase(name);
  return true;
}

Result<const OutputFile*> OutFiles::FindOthers(const std::string& name) {
  for (const Table* table : {&std::as_const(joined_), TRY(Inherited())}) {
    if (const auto found = table->find(name); found != table->end()) return &found->second;
  }
  return nullptr;
}

Result<const OutputFile*> OutFiles::FindRival(const std::string& name) {
  const OutputFile* joined = RivalIn(joined_, name);
  return joined != nullptr ? joined : RivalIn(*TRY(Inherited()), name);
}

Result<FirstMakers> OutFiles::AllFirstMakers() {
  FirstMakers all = joined_first_makers_;
  if (rules_version_ < 14) return all;
  if (!TRY(Inherited())->empty()) all.merge(FirstMakers(TRY(ReadInherited())->first_makers));
  for (const auto& [name, tail] : tails_) {
    if (const OutputFile* file = TRY(FindOthers(name))) all.emplace(name, file->maker);
  }
  return all;
}

Result<TaskId> OutFiles::FirstMakerOf(const OutputFile& file) {
  for (const auto& [name, maker] : TRY(AllFirstMakers())) {
    if (TRY(FindOthers(name)) == &file) return maker;
  }
  return file.maker;
}

Result<std::optional<std::uint64_t>> OutFiles::Size(const std::string& name) {
  if (const auto draft = drafts_.find(name); draft != drafts_.end()) return draft->second.size();
  const OutputFile* file = TRY(FindOthers(name));
  if (file == nullptr) return std::nullopt;
  const auto tail = tails_.find(name);
  return file->contents.size + (tail == tails_.end() ? 0 : tail->second.bytes.size());
}

Result<Blob> OutFiles::ReadSome(const std::string& name, std::uint64_t offset) {
  if (offset >= TRY(Size(name)).value_or(0)) return Blob();
  Blob chunk;
  if (const auto draft = drafts_.find(name); draft != drafts_.end()) {
    chunk = TRY(draft->second.Chunk(offset / kChunkBytes));
  } else if (const OutputFile* file = TRY(FindOthers(name)); offset < file->contents.size) {
    chunk = TRY(FileReader(blobs_, file->contents, file->maker).Chunk(offset / kChunkBytes));
  } else {
    offset -= file->contents.size;
    chunk = TRY(tails_.at(name).bytes.Chunk(offset / kChunkBytes));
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

Result<abi::LookUp::Found> OutFiles::LookUp(const std::string& name) {
  if (const auto own = LookUpIn(drafts_, name); own != abi::LookUp::kNothing) return own;
  if (const auto joined = LookUpIn(joined_, name); joined != abi::LookUp::kNothing) return joined;
  return LookUpIn(*TRY(Inherited()), name);
}

Result<> OutFiles::List(const std::string& folder, std::set<std::string>& names) {
  ListIn(drafts_, folder, names);
  ListIn(joined_, folder, names);
  ListIn(*TRY(Inherited()), folder, names);
  return {};
}

Result<> OutFiles::Claim(const std::string& name) {
  if (!CanNameFile(name) || (rules_version_ <= 13 && name.size() > kMostNameBytesOfRules13)) {
    throw TaskFault{Quoted(name.substr(0, 100)) + " cannot be the name of an output"};
  }
  if (drafts_.size() == kMostFilesOfOneTask) throw TaskFault{"the task made too many files"};
  TRY(Disinherit(name));
  const OutputFile* first = TRY(FindRival(name));
  if (RivalIn(drafts_, name) != nullptr || (first != nullptr && IsScratch(name))) {
    throw TaskFault{fmt::format("{} mixes up a file and a folder", PathOf(name))};
  }
  if (first == nullptr || remade_) return {};
  const TaskId maker = TRY(FirstMakerOf(*first));
  remade_ = Conflict{.task = blobs_.task(), .other = maker, .file = name};
  return {};
}

Result<> OutFiles::CopyRest(const std::string& name, std::uint64_t size, DraftFile& copy) {
  while (copy.size() < size) {
    const Blob some = TRY(ReadSome(name, copy.size()));
    if (some.bytes().empty()) break;
    TRY(copy.Write(copy.size(), some.bytes()));
  }
  return {};
}

Result<DraftFile*> OutFiles::BeforeWriting(DraftFile& draft) {
  if (last_written_ != nullptr && last_written_ != &draft && drafts_.size() + tails_.size() > kMostBufferedFiles) {
    TRY(last_written_->Flush());
  }
  saved_table_.reset();
  return last_written_ = &draft;
}

Result<DraftFile*> OutFiles::Make(const std::string& name, std::uint64_t size, std::uint64_t kept_bytes) {
  CheckSize(name, size);
  if (!drafts_.contains(name)) {
    DraftFile copy(blobs_);
    TRY(CopyRest(name, kept_bytes, copy));
    TRY(Claim(name));
    drafts_.emplace(name, std::move(copy));
  }
  DraftFile& draft = drafts_.at(name);
  draft.set_spool(IsScratch(name) ? nullptr : spool_);
  return BeforeWriting(draft);
}

Result<bool> OutFiles::EndsInherited(const std::string& name, std::uint64_t offset) {
  if (IsScratch(name) || drafts_.contains(name)) return false;
  const bool is_others = TRY(Inherited())->contains(name) || (rules_version_ >= 14 && joined_.contains(name));
  return is_others && TRY(Size(name)) == offset;
}

Result<bool> OutFiles::NoteTold(const std::string& name, std::uint64_t offset) {
  const Table& inherited = *TRY(Inherited());
  const auto file = inherited.find(name);
  if (file == inherited.end()) return true;
  if (offset >= file->second.contents.size) told_.insert(name);
  return told_.contains(name);
}

Result<> OutFiles::Append(const std::string& name, ByteView bytes) {
  CheckSize(name, TRY(Size(name)).value_or(0) + bytes.size());
  const auto own = drafts_.find(name);
  DraftFile* end =
      TRY(BeforeWriting(own != drafts_.end() ? own->second : tails_.try_emplace(name, blobs_).first->second.bytes));
  return end->Write(end->size(), bytes);
}

Result<> OutFiles::AddText(const std::string& name, ByteView text) {
  const std::uint64_t end = TRY(Size(name)).value_or(0);
  if (rules_version_ > 10 && TRY(EndsInherited(name, end))) return Append(name, text);
  return TRY(Make(name, end + text.size()))->Write(end, text);
}

void OutFiles::NoteDisplaced(const std::string& name) {
  if (children_forked_ > 0 && !IsScratch(name) && drafts_.contains(name)) displaced_[name] = children_forked_;
}

Result<bool> OutFiles::Remove(const std::string& name) {
  saved_table_.reset();
  last_written_ = nullptr;
  NoteDisplaced(name);
  return drafts_.erase(name) > 0 || TRY(Disinherit(name));
}

Result<bool> OutFiles::Rename(const std::string& from, const std::string& to) {
  if (!drafts_.contains(from) && (!IsScratch(from) || TRY(FindOthers(from)) == nullptr)) return false;
  if (from == to) return true;
  TRY(Make(from, 0));
  if (!TRY(Remove(to))) TRY(Claim(to));
  NoteDisplaced(from);
  auto draft = drafts_.extract(from);
  draft.key() = to;
  drafts_.insert(std::move(draft));
  return true;
}

Result<OutputFile> OutFiles::SealWhole(const std::string& name, Tail& tail) {
  TRY(CopyRest(name, UINT64_MAX, tail.whole));
  return OutputFile{blobs_.task(), TRY(tail.whole.Seal())};
}

Result<FileRef> OutFiles::SaveTable(std::uint64_t children_forked) {
  children_forked_ = children_forked;
  if (saved_table_) return *saved_table_;
  Table table = *TRY(Inherited());
  table.insert(joined_.begin(), joined_.end());
  for (auto& [name, tail] : tails_) table[name] = TRY(SealWhole(name, tail));
  for (auto& [name, draft] : drafts_) table.try_emplace(name, blobs_.task(), TRY(draft.Seal()));
  FirstMakers first_makers = TRY(AllFirstMakers());
  const FileTables::Inherited all{.files = std::move(table), .first_makers = std::move(first_makers)};
  saved_table_ = all.files.empty() ? FileRef() : TRY(WriteFile(blobs_, Encode(all)));
  return *saved_table_;
}

Result<std::optional<Conflict>> OutFiles::Check(const TaskId& child, const TaskResult& result) {
  if (result.conflict) return result.conflict;
  const std::optional<std::string> folder = FolderOfAll(result.files);
  const bool are_apart = folder && TRY(FindRival(*folder)) == nullptr && RivalIn(drafts_, *folder) == nullptr;
  for (const auto& [name, file] : result.files | std::views::take(are_apart ? 0 : result.files.size())) {
    if (const OutputFile* first = TRY(FindRival(name))) {
      const TaskId maker = TRY(FirstMakerOf(*first));
      return Conflict{.task = child, .other = maker, .file = name};
    }
    if (RivalIn(drafts_, name) != nullptr) return Conflict{.task = child, .other = blobs_.task(), .file = name};
  }
  for (const auto& [name, file] : result.appended) {
    const auto displaced = displaced_.find(name);
    if (displaced != displaced_.end() && child.number() < displaced->second) {
      return Conflict{.task = child, .other = blobs_.task(), .file = name};
    }
  }
  return std::nullopt;
}

Result<std::optional<std::string>> OutFiles::FindFalseEnd(const TaskResult& result) {
  for (const auto& [name, end] : result.told_ends) {
    if (TRY(Size(name)) != end) return name;
  }
  return std::nullopt;
}

void OutFiles::Join(const Table& files) {
  if (const std::optional<std::string> folder = FolderOfAll(files);
      folder && RivalIn(drafts_, *folder) == nullptr && RivalIn(joined_, *folder) == nullptr) {
    std::ranges::copy(files, std::inserter(joined_, joined_.lower_bound(files.begin()->first)));
    return saved_table_.reset();
  }
  for (const auto& [name, file] : files) {
    if (RivalIn(drafts_, name) != nullptr || RivalIn(joined_, name) != nullptr) continue;
    joined_.emplace(name, file);
    saved_table_.reset();
  }
}

Result<> OutFiles::JoinAppended(const TaskResult& result) {
  joined_first_makers_.insert(result.first_makers.begin(), result.first_makers.end());
  for (const auto& [name, end] : result.told_ends) TRY(NoteTold(name, end));
  for (const auto& [name, file] : result.appended) {
    if (!TRY(Size(name))) continue;  // Only beside a conflict.
    const FileReader reader(blobs_, file.contents, file.maker);
    TRY(reader.ForEachChunk([&](ByteView chunk) { return Append(name, chunk); }));
  }
  return {};
}

Result<> OutFiles::CopyInherited() {
  for (const auto& [name, file] : *TRY(Inherited())) {
    DraftFile copy(blobs_);
    TRY(CopyRest(name, UINT64_MAX, copy));
    TRY(BeforeWriting(drafts_.emplace(name, std::move(copy)).first->second));
  }
  inherited_ = own_inherited_ = std::make_shared<Table>();
  return {};
}

void OutFiles::ForgetOwn() {
  last_written_ = nullptr;
  drafts_.clear();
}

void OutFiles::ForgetJoined(std::string_view prefix) {
  std::erase_if(joined_, [&](const auto& file) { return file.first.starts_with(prefix); });
  saved_table_.reset();
}

void OutFiles::MoveAtEnd(const std::string& from, const std::string& to) {
  const auto move_in = [&](auto& files) {
    const auto move = [&](auto file) {
      file.key().replace(0, from.size(), to);
      files.insert(std::move(file));
    };
    if (files.contains(from)) move(files.extract(from));
    while (LookUpIn(files, from) == abi::LookUp::kFolder) move(files.extract(files.lower_bound(from + "/")));
  };
  move_in(drafts_);
  move_in(joined_);
  move_in(tails_);
}

void OutFiles::Forget(const std::string& name) {
  last_written_ = nullptr;
  drafts_.erase(name);
  joined_.erase(name);
  joined_first_makers_.erase(name);
  tails_.erase(name);
}

Result<OutputFile> OutFiles::SealWithMaker(const std::string& name) {
  if (const auto draft = drafts_.find(name); draft != drafts_.end()) {
    return OutputFile{blobs_.task(), TRY(draft->second.Seal())};
  }
  if (const auto tail = tails_.find(name); tail != tails_.end()) return SealWhole(name, tail->second);
  return *TRY(FindOthers(name));
}

Result<> OutFiles::Finish(TaskResult& result) && {
  for (auto& [name, tail] : tails_) {
    if (const auto joined = joined_.find(name); joined == joined_.end()) {
      result.appended.try_emplace(name, blobs_.task(), TRY(tail.bytes.Seal()));
      if (told_.contains(name)) result.told_ends[name] = TRY(FindOthers(name))->contents.size;
    } else if (!drafts_.contains(name)) {
      if (rules_version_ >= 14) joined_first_makers_.emplace(name, joined->second.maker);
      joined->second = TRY(SealWhole(name, tail));
    }
  }
  for (auto& [name, draft] : drafts_) {
    if (!IsScratch(name) && TRY(FindRival(name)) == nullptr)
      result.files.try_emplace(name, blobs_.task(), TRY(draft.Seal()));
  }
  // The few go into the many.
  for (auto& [name, file] : result.files) joined_.insert_or_assign(name, std::move(file));
  result.files = std::exchange(joined_, {});
  result.first_makers = std::move(joined_first_makers_);
  if (!result.conflict) result.conflict = std::move(remade_);
  return {};
}

bool OutFiles::RestoreRest(CheckpointReader& /*reader*/) {
  if (own_inherited_) inherited_ = own_inherited_;
  return std::ranges::all_of(drafts_ | std::views::keys, CanNameFile) &&
         std::ranges::all_of(tails_ | std::views::keys, CanNameFile);
}

}  // namespace tine
