#include "execute/task/unfinished_files.h"

#include <ranges>
#include <set>

#include "base/glob.h"
#include "base/relative_name.h"
#include "execute/task/command_line.h"
#include "execute/task/coverage_sum.h"

namespace tine {
namespace {

using enum abi::OutboxRecord::Kind;

constexpr std::size_t kMostLogs = 64;
// A sparse file takes its test no time, and would hold up a cancel for minutes.
constexpr std::uint64_t kMostWholeBytes = 16ULL << 30;

bool IsText(const std::string& name) { return name == kStdoutLog || name == kStderrLog; }

// A file or a folder of the test's own that has such a name is given another.
bool HasNameOfText(const std::string& name) { return IsText(name.substr(0, name.find('/'))); }

class OverdraftSink final : public BlobSink {
 public:
  explicit OverdraftSink(RunCache& cache) : cache_(cache) {}
  Result<Hash> Put(ByteView bytes) override { return cache_.PutEvenIfFull(bytes); }

 private:
  RunCache& cache_;
};

}  // namespace

// A whole view has no bytes, and what it names is never printed again.
bool NeedsCommit(const ViewOfTest& view) {
  const auto has_bytes = [](const ViewOfTest::Part& part) { return !part.bytes.empty(); };
  return std::ranges::any_of(view.files | std::views::values, has_bytes);
}

ViewOfTest WholeViewOf(const TaskResult& result) {
  ViewOfTest view;
  for (const auto& [path, file] : result.files) {
    if (IsCoverageWork(path) || IsKeptForReplay(path)) continue;
    view.test = path.substr(0, path.find('/'));  // A test's name has none.
    view.whole[path.substr(view.test.size() + 1)] = {file.contents, file.maker, path.ends_with(".log")};
  }
  return view;
}

EarlierText TextOfBefore(const std::optional<StepRecord>& before) {
  if (!before) return {};
  return {{kStdoutLog, {before->stdout_text}}, {kStderrLog, {before->stderr_text}}};
}

Result<> UnfinishedFiles::AddOutbox(const OutboxContents& outbox, TextEnds ends) {
  text_ends_ = std::move(ends);
  changes_ = outbox.file_changes();
  for (const OutboxContents::Text& text : outbox.texts()) TRY(AddText(text));
  return {};
}

Result<> UnfinishedFiles::AddText(const OutboxContents::Text& text) {
  const auto [end, is_first] = text_ends_.try_emplace(TestText::ScratchFileOf(text.stream));
  if (is_first) end->second = TRY(files_.Size(end->first)).value_or(0);
  changes_.push_back({kWrite, end->first, end->second, text.bytes});
  end->second += text.bytes.size();
  return {};
}

void UnfinishedFiles::AddMapping(std::string name, std::uint64_t offset, std::uint64_t size, Reader read) {
  if (std::max(offset, size) <= DraftFile::kMostBytes)
    mappings_.push_back({std::move(name), offset, size, std::move(read)});
}

Result<ViewOfTest> UnfinishedFiles::View(const TestLook& look) {
  if (look.kind == TestLook::Kind::kWhole) return ViewWhole();
  ViewOfTest view{.test = test_.name()};
  for (const auto& [name, offset] : look.offsets) {
    const std::optional<File> file = folder_of_step_ && !IsText(name) ? std::nullopt : TRY(Open(name));
    if (file) view.files[name] = {SizeOf(*file), TRY(Read(*file, offset, look.most_bytes / look.offsets.size()))};
  }
  if (look.kind == TestLook::Kind::kOnward) return view;

  // Each log has an equal share of what the shorter ones have left.
  std::uint64_t room_bytes = look.most_bytes;
  const auto logs = TRY(List(/*logs=*/true, folder_of_step_ ? 2 : kMostLogs));  // Its text comes first.
  for (std::size_t left = logs.size(); const auto& [name, file] : logs) {
    const std::uint64_t size = SizeOf(file);
    const std::uint64_t share = std::min(size, room_bytes / left--);
    room_bytes -= share;
    view.files[name] = {size, TRY(Read(file, size - share, share))};
  }
  return view;
}

// A file that cannot be read is no reason to leave out the others.
Result<ViewOfTest> UnfinishedFiles::ViewWhole() {
  ViewOfTest view{.test = test_.name()};
  std::uint64_t room_bytes = kMostWholeBytes;
  for (const bool logs : {true, false}) {
    for (const auto& [name, file] : TRY(List(logs, SIZE_MAX))) {
      const std::string folder = IsText(name) ? "" : folder_of_step_.value_or("");
      if (SizeOf(file) > room_bytes) break;
      if (!name.starts_with(folder) || (!folder.empty() && HasNameOfText(name.substr(folder.size())))) continue;
      Result<WholeFile> whole = Seal(file);
      if (!whole) continue;
      room_bytes -= whole->contents.size;
      whole->is_log = logs;
      view.whole[name.substr(folder.size())] = *std::move(whole);
    }
  }
  return view;
}

Result<WholeFile> UnfinishedFiles::Seal(const File& file) {
  const FileRef sized{SizeOf(file)};
  const std::string name = file.size() == 1 ? file.front().own_name : "";
  const std::vector<bool> is_changed = FindChangedChunks(name, sized.chunk_count());
  const OutputFile* others = TRY(files_.FindUntouched(name));
  if (others != nullptr && others->contents.size == sized.size && std::ranges::count(is_changed, true) == 0) {
    return WholeFile{others->contents, others->maker};
  }
  const DraftFile* draft = files_.FindOwn(name);
  const std::uint64_t full_chunks = draft != nullptr ? std::min(draft->size(), sized.size) / kChunkBytes : 0;
  OverdraftSink sink(cache_);
  std::vector<Hash> chunks;
  for (Hash zeros; chunks.size() < sized.chunk_count();) {
    const std::uint64_t index = chunks.size();
    std::optional<Hash> hash = index < full_chunks && !is_changed[index] ? draft->FindChunk(index) : std::nullopt;
    if (hash && hash->empty()) hash = zeros = zeros.empty() ? TRY(sink.Put(ZeroBlock())) : zeros;
    chunks.push_back(hash ? *hash : TRY(sink.Put(TRY(Read(file, index * kChunkBytes, kChunkBytes)))));
  }
  return WholeFile{TRY(IndexChunks(sink, std::move(chunks), sized.size)), blobs_.task()};
}

std::vector<bool> UnfinishedFiles::FindChangedChunks(const std::string& name, std::uint64_t chunk_count) const {
  std::vector<bool> is_changed(chunk_count);
  const auto note = [&](std::uint64_t offset, std::uint64_t size) {
    const std::uint64_t end = std::min(FileRef{offset + size}.chunk_count(), chunk_count);
    for (std::uint64_t index = offset / kChunkBytes; index < end; ++index) is_changed[index] = true;
  };
  for (const auto& [kind, changed, offset, data] : changes_) {
    if (changed == name && offset <= DraftFile::kMostBytes)
      note(offset, kind == kResize ? DraftFile::kMostBytes : data.size());
  }
  for (const Mapping& mapping : mappings_) {
    if (mapping.name == name) note(mapping.offset, mapping.size);
  }
  return is_changed;
}

std::uint64_t UnfinishedFiles::SizeOf(const File& file) {
  std::uint64_t size = 0;
  for (const Piece& piece : file) size += piece.size;
  return size;
}

Result<Bytes> UnfinishedFiles::Read(const File& file, std::uint64_t offset, std::uint64_t most_bytes) {
  Bytes bytes;
  for (const Piece& piece : file) {
    const std::uint64_t start = std::min(offset, piece.size);
    offset -= start;
    const std::uint64_t size = std::min(piece.size - start, most_bytes - bytes.size());
    if (size > 0) Append(bytes, TRY(piece.read(start, size)));
  }
  return bytes;
}

Result<std::optional<UnfinishedFiles::File>> UnfinishedFiles::Open(const std::string& name) {
  if (!IsText(name)) {
    if (!IsPlainRelativeName(name) || HasNameOfText(name)) return std::nullopt;
    std::optional<Piece> own = TRY(OpenOwn(name));
    const std::string stem = name.substr(0, name.rfind('.'));
    if (!own && IsText(stem) && name == stem + TestText::kOwnSuffix) own = TRY(OpenOwn(stem));
    return std::move(own).transform([](Piece piece) { return File{std::move(piece)}; });
  }
  File parts;
  if (const auto earlier = earlier_.find(name); earlier != earlier_.end()) {
    for (const FileRef& part : earlier->second) {
      parts.push_back({part.size, [this, part](std::uint64_t offset, std::uint64_t size) {
                         return FileReader(blobs_, part, blobs_.task()).ReadRange(offset, size);
                       }});
    }
  }
  if (std::optional<Piece> own = TRY(OpenOwn("/" + name))) parts.push_back(*std::move(own));
  // As TestSteps joins them: each starts on a line of its own.
  File file;
  for (Piece& part : parts) {
    if (part.size == 0) continue;
    if (!file.empty() && TRY(Read(file, SizeOf(file) - 1, 1)) != Bytes{'\n'}) {
      file.push_back({1, [](std::uint64_t /*offset*/, std::uint64_t /*size*/) { return Bytes{'\n'}; }});
    }
    file.push_back(std::move(part));
  }
  return file;
}

Result<std::optional<UnfinishedFiles::Piece>> UnfinishedFiles::OpenOwn(const std::string& name) {
  std::optional<std::uint64_t> size = TRY(files_.Size(name));
  for (const auto& [kind, changed, offset, data] : changes_) {
    if (changed != name || offset > DraftFile::kMostBytes) continue;
    size = kind == kResize ? offset : std::max(size.value_or(0), offset + data.size());
  }
  if (!size) return std::nullopt;
  return Piece{*size, std::bind_front(&UnfinishedFiles::ReadOwn, this, name), name};
}

Result<Bytes> UnfinishedFiles::ReadOwn(const std::string& name, std::uint64_t offset, std::uint64_t size) {
  Bytes bytes;
  while (bytes.size() < size) {
    const Blob some = TRY(files_.ReadSome(name, offset + bytes.size()));
    if (some.bytes().empty()) break;
    Append(bytes, some.bytes());
  }
  bytes.resize(size);
  for (const auto& [kind, changed, at, data] : changes_) {
    if (changed != name || at >= offset + size) continue;
    const MutableByteView rest = MutableByteView(bytes).subspan(at - std::min(at, offset));
    if (kind == kResize) {
      std::ranges::fill(rest, 0);
    } else if (const std::uint64_t skipped = offset - std::min(at, offset); skipped < data.size()) {
      std::ranges::copy(data.subspan(skipped, std::min(data.size() - skipped, rest.size())), rest.begin());
    }
  }
  for (const Mapping& mapping : mappings_) {
    const std::uint64_t first = std::max(offset, mapping.offset);
    const std::uint64_t end = std::min(offset + size, mapping.offset + mapping.size);
    if (mapping.name != name || first >= end) continue;
    const Result<Bytes> mapped = mapping.read(first - mapping.offset, end - first);
    if (mapped) std::ranges::copy(*mapped, MutableByteView(bytes).subspan(first - offset).begin());
  }
  return bytes;
}

Result<std::vector<std::pair<std::string, UnfinishedFiles::File>>> UnfinishedFiles::List(bool logs, std::size_t most) {
  const std::vector<std::string> globs = LogGlobsOf(test_, /*prefix=*/"");
  std::set<std::string> names;
  for (std::string& name : TRY(files_.Names())) names.insert(std::move(name));
  for (const OutboxContents::FileChange& change : changes_) names.emplace(change.name);
  for (const std::string text : {kStdoutLog, kStderrLog}) {
    if (names.contains(text)) names.insert(text + TestText::kOwnSuffix);
  }
  std::erase_if(names, [&](const std::string& name) {
    const auto matches = [&](const std::string& glob) { return MatchesGlob(glob, name); };
    return HasNameOfText(name) || (name.ends_with(".log") || std::ranges::any_of(globs, matches)) != logs;
  });
  std::vector<std::string> ordered(names.begin(), names.end());
  if (logs) ordered.insert(ordered.begin(), {kStdoutLog, kStderrLog});
  std::vector<std::pair<std::string, File>> found;
  for (const std::string& name : ordered) {
    if (found.size() == most) break;
    if (std::optional<File> file = TRY(Open(name))) found.emplace_back(name, *std::move(file));
  }
  std::ranges::stable_sort(found, {}, [](const auto& one) { return SizeOf(one.second); });
  return found;
}

}  // namespace tine
