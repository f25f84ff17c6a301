#include "compute/engine/shown_text.h"

#include <algorithm>
#include <ranges>

#include "compute/engine/parting_view.h"
#include "data/store/blobs_over.h"
#include "execute/task/test_list.h"
#include "execute/task/test_text.h"
#include "runs/run/outputs.h"

namespace tine {
namespace {

// A multiple of a chunk, so that the pieces of a log that is read from its start share their blobs with the whole.
constexpr std::uint64_t kSealedBytes = 16 * kChunkBytes;
constexpr std::uint64_t kMostUnsealedBytes = 16 << 20;  // Of all tests together.

bool IsText(const std::string& name) { return name == kStdoutLog || name == kStderrLog; }

std::optional<std::uint64_t> OffsetOf(const TestLook& look, const std::string& name, const ViewOfTest::Part& part) {
  if (part.bytes.empty() || part.bytes.size() > part.file_bytes) return std::nullopt;
  if (look.kind == TestLook::Kind::kEnds && look.offsets.empty()) return part.file_bytes - part.bytes.size();
  const auto asked = look.offsets.find(name);
  if (look.kind != TestLook::Kind::kOnward || asked == look.offsets.end()) return std::nullopt;
  return asked->second;
}

}  // namespace

ShownText::Store ShownText::Store::In(BlobSink& sink, BlobSource& source) {
  return {[&sink] { return std::shared_ptr<BlobSink>(std::shared_ptr<void>(), &sink); }, &source};
}

Result<> ShownText::Load(std::span<const ShownPiece> pieces, BlobSource& source) {
  for (const ShownPiece& piece : pieces) {
    if (!ViewOfTest{piece.test_name, {{piece.log, {}}}}.Valid() || piece.test >= TaskId::kSecondTry) {
      return Fail(ErrorKind::kBadInput, "malformed list of shown text");
    }
    if (piece.offset == ShownPiece::kLeft) {
      Test& test = tests_[piece.test];
      test.name = piece.test_name;
      if (!test.sink_of_left) test.sink_of_left = store_.open_sink();
      TRY(CopyOutput({TaskId(), piece.bytes}, source, *test.sink_of_left));
      test.left[piece.log] = piece.bytes;
      continue;
    }
    const Bytes bytes = TRY(FileReader(source, piece.bytes).ReadAll());
    Test& test = tests_[piece.test];
    test.name = piece.test_name;
    Log& log = test.logs[piece.log];
    Insert(log.pieces, piece.offset, bytes);
    log.saved_bytes = FindGap(log.pieces, log.saved_bytes);
    TRY(Seal(test, /*all=*/bytes_in_memory() > kMostUnsealedBytes));
  }
  return {};
}

Result<std::vector<ShownPiece>> ShownText::Write(const schedule::Indexes& saved_tests, BlobSink& sink) {
  for (auto& [number, test] : tests_) {
    if (!boost::icl::contains(saved_tests, number)) continue;
    test.logs.clear();
    test.sink.reset();
  }
  std::erase_if(tests_, [](const auto& test) { return test.second.logs.empty() && test.second.left.empty(); });
  for (auto& [number, test] : tests_) TRY(Seal(test, /*all=*/false));
  const bool takes_too_much = bytes_in_memory() > kMostUnsealedBytes;
  std::vector<ShownPiece> pieces;
  for (auto& [number, test] : tests_) {
    if (takes_too_much) TRY(Seal(test, /*all=*/true));
    for (const auto& [name, log] : test.logs) {
      for (const auto& [offset, piece] : log.pieces) {
        const FileRef file = piece.bytes.empty() ? piece.sealed : TRY(WriteFile(sink, piece.bytes));
        pieces.push_back({number, test.name, name, offset, file});
      }
    }
    for (const auto& [name, file] : test.left) pieces.push_back({number, test.name, name, ShownPiece::kLeft, file});
  }
  return pieces;
}

Result<> ShownText::Seal(Test& test, bool all) {
  for (auto& [name, log] : test.logs) {
    for (auto& [offset, piece] : log.pieces) {
      if (piece.bytes.size() < (all ? 1 : kSealedBytes)) continue;
      if (!test.sink) test.sink = store_.open_sink();
      piece = {.sealed = TRY(WriteFile(*test.sink, piece.bytes))};
    }
  }
  return {};
}

std::optional<ShownText::Version> ShownText::Add(std::uint32_t number, const TestLook& look, const ViewOfTest& view) {
  bool has_bytes = false;
  for (const auto& [name, part] : view.files) {
    const std::optional<std::uint64_t> offset = OffsetOf(look, name, part);
    if (!offset) continue;
    has_bytes = true;
    Test& test = tests_[number];
    test.name = view.test;
    Log& log = test.logs[name];
    if (!Agrees(log.pieces, *offset, part.bytes)) log = {};  // The test has written the file again.
    if (!Insert(log.pieces, *offset, part.bytes)) continue;
    test.left.clear();  // That cancel did not come about. So what is left always has all that was shown.
    test.version = ++last_version_;
    test.is_saved = false;
  }
  if (!has_bytes || tests_[number].is_saved) return std::nullopt;
  return tests_[number].version;
}

void ShownText::NoteSaved(std::uint32_t number, Version version) {
  const auto test = tests_.find(number);
  if (test == tests_.end() || test->second.version != version) return;
  test->second.is_saved = true;
  for (auto& [name, log] : test->second.logs) log.saved_bytes = FindGap(log.pieces, log.saved_bytes);
}

bool ShownText::KeepSaved(std::uint32_t test, const TestLook& look, ViewOfTest& view) const {
  if (look.kind != TestLook::Kind::kOnward) return false;
  bool has_any = false;
  for (auto& [name, part] : view.files) {
    const Log* log = Find(test, name);
    const std::uint64_t saved_bytes = log != nullptr ? log->saved_bytes : 0;
    const std::uint64_t offset = std::min(OffsetOf(look, name, part).value_or(saved_bytes), saved_bytes);
    part.bytes.resize(std::min<std::uint64_t>(part.bytes.size(), saved_bytes - offset));
    if (!part.bytes.empty() && !Agrees(log->pieces, offset, part.bytes)) part.bytes.clear();
    has_any |= !part.bytes.empty();
  }
  return has_any;
}

std::uint64_t ShownText::FindGap(std::uint32_t test, const std::string& log, std::uint64_t offset) const {
  const Log* found = Find(test, log);
  return found != nullptr ? FindGap(found->pieces, offset) : offset;
}

std::uint64_t ShownText::size_bytes() const {
  std::uint64_t size_bytes = 0;
  for (const auto& [number, test] : tests_) size_bytes += BytesShownOf(number);
  return size_bytes;
}

std::uint64_t ShownText::BytesShownOf(std::uint32_t test) const {
  std::uint64_t size_bytes = 0;
  if (!tests_.contains(test)) return 0;
  for (const auto& [name, log] : tests_.at(test).logs) {
    for (const auto& [offset, piece] : log.pieces) size_bytes += piece.size();
  }
  return size_bytes;
}

std::uint64_t ShownText::bytes_in_memory() const {
  std::uint64_t size_bytes = 0;
  for (const auto& [number, test] : tests_) {
    for (const auto& [name, log] : test.logs) {
      for (const auto& [offset, piece] : log.pieces) size_bytes += piece.bytes.size();
    }
  }
  return size_bytes;
}

void ShownText::KeepLeft(std::uint32_t number, std::string name, Files files, std::shared_ptr<BlobSink> sink) {
  Test& test = tests_[number];
  test.name = std::move(name);
  test.left = std::move(files);
  test.sink_of_left = std::move(sink);
}

Result<ShownText::Files> ShownText::WriteFilesOf(std::uint32_t test, const ViewOfTest& parting, Destination to) const {
  PackedFiles none;
  return WriteFilesOf(test, parting, none, to.sink, to);
}

Result<> ShownText::AddTo(Salvage& salvage, const ViewsOfTests& parting, Destination to) const {
  std::set<std::uint32_t> stopped;
  for (const auto& [number, view] : parting) stopped.insert(number);
  for (const auto& [number, test] : tests_) stopped.insert(number);
  if (stopped.empty()) return {};
  std::map<std::uint32_t, const Salvage::Child*> ended;
  for (const Salvage::Child& child : salvage.ended) ended[TaskId::FirstTryOf(child.task.number())] = &child;
  auto blobs = std::make_unique<BlobsOver>(std::move(salvage.blobs));
  BlobSink& memory = *blobs;
  salvage.blobs = std::move(blobs);
  const ViewOfTest none;
  for (const std::uint32_t number : stopped) {
    // What was shown of one that has ended is used only if its own files turn out to be lost.
    const ViewOfTest& view = !ended.contains(number) && parting.contains(number) ? parting.at(number) : none;
    const std::string test = view.test.empty() ? NameOf(number) : view.test;
    Files files = TRY(WriteFilesOf(number, view, salvage.packed, memory, to));
    std::erase_if(files, [&](const auto& file) {
      return ended.contains(number) && !IsText(file.first) &&
             !ended.at(number)->files.contains(fmt::format("{}/{}", test, file.first));
    });
    if (!ended.contains(number) && !test.empty()) files.insert({{kStdoutLog, {}}, {kStderrLog, {}}});
    for (const auto& [name, file] : files) {
      const std::string path = fmt::format("{}/{}", test, name);
      if (RivalIn(salvage.files_of_unfinished, path) != nullptr) continue;
      salvage.files_of_unfinished[path] = {TaskId::Root().Child(number), file};
    }
  }
  return {};
}

// Whatever goes straight to the record's sink is noted as saved, so that no lack of room can leave it out later.
Result<ShownText::Files> ShownText::WriteFilesOf(std::uint32_t number, const ViewOfTest& parting, PackedFiles& packed,
                                                 BlobSink& rest, Destination& to) const {
  const Test none;
  const Test& test = tests_.contains(number) ? tests_.at(number) : none;
  std::set<std::tuple<bool, std::uint64_t, std::string>> names;  // Its text first, and then the smallest.
  for (const auto& [name, file] : parting.whole) names.emplace(!IsText(name), file.contents.size, name);
  for (const auto& [name, part] : parting.files) names.emplace(true, UINT64_MAX, name);
  for (const auto& [name, log] : test.logs) names.emplace(true, UINT64_MAX, name);
  for (const auto& [name, file] : test.left) names.emplace(true, UINT64_MAX, name);
  Files files;
  for (const auto& [is_other, size, name] : names) {
    if (files.contains(name)) continue;
    Pieces shown = test.logs.contains(name) ? test.logs.at(name).pieces : Pieces();
    const ViewOfTest::Part* part = parting.files.contains(name) ? &parting.files.at(name) : nullptr;
    const WholeFile* whole = size != UINT64_MAX && !parting.HasAllOf(name) ? &parting.whole.at(name) : nullptr;
    if (part != nullptr && !Agrees(shown, *part)) {
      // A file can be written again. Text cannot, so then the look is of an earlier attempt, which had logged nothing.
      const bool is_stale = IsText(name) || parting.is_old;
      is_stale ? void((part = nullptr, whole = nullptr)) : shown.clear();
    }
    std::optional<FileRef> file =
        whole != nullptr ? WriteWhole(number, parting, *whole, shown, packed, to) : std::nullopt;
    const auto left = test.left.find(name);
    if (!file && left != test.left.end() && (part == nullptr || left->second.size >= part->file_bytes)) {
      if (!packed.Has(left->second)) TRY(CopyOutput({TaskId(), left->second}, *store_.source, to.sink));
      packed.unpacked.insert(*(file = left->second));
    }
    if (!file && shown.empty() && part != nullptr) file = TRY(WriteFile(rest, part->bytes));
    if (!file && !shown.empty()) {
      for (const auto& [offset, bytes] : part != nullptr ? PiecesOf(*part) : decltype(PiecesOf(*part))()) {
        Insert(shown, offset, bytes);
      }
      FileWriter writer(to.sink);
      TRY(ReadFrom(shown, 0, std::bind_front(&FileWriter::Append, &writer)));
      packed.unpacked.insert(*(file = TRY(std::move(writer).Finish())));
    }
    if (file) files[name] = *file;
  }
  return files;
}

std::optional<FileRef> ShownText::WriteWhole(std::uint32_t test, const ViewOfTest& parting, const WholeFile& file,
                                             const Pieces& shown, PackedFiles& packed, Destination& to) const {
  const std::uint64_t size = file.contents.size;
  if (EndOf(shown) <= size && packed.Has(file.contents)) return file.contents;
  if (size > to.room_bytes) return std::nullopt;
  FileWriter writer(to.sink);
  const TakeBytes append = std::bind_front(&FileWriter::Append, &writer);
  if (!to.read(test, parting, file, append) || FileWriter(writer).Finish() != file.contents) return std::nullopt;
  if (!ReadFrom(shown, size, append)) return std::nullopt;
  const Result<FileRef> written = std::move(writer).Finish();
  if (!written) return std::nullopt;
  to.room_bytes -= size;
  return *packed.unpacked.insert(*written).first;
}

Result<> ShownText::ReadFrom(const Pieces& pieces, std::uint64_t end, const TakeBytes& take) const {
  for (const auto& [offset, piece] : pieces) {
    if (offset + piece.size() <= end) continue;
    if (offset > end) TRY(take(AsBytes(TestText::DescribeGap(offset - end))));
    const Bytes sealed = TRY(FileReader(*store_.source, piece.sealed).ReadAll());
    TRY(take(ByteView(piece.bytes.empty() ? sealed : piece.bytes).subspan(end - std::min(end, offset))));
    end = offset + piece.size();
  }
  return {};
}

bool ShownText::Agrees(const Pieces& pieces, const ViewOfTest::Part& part) const {
  return std::ranges::all_of(PiecesOf(part), [&](const auto& one) { return Agrees(pieces, one.first, one.second); });
}

std::uint64_t ShownText::FindGap(const Pieces& pieces, std::uint64_t offset) {
  auto at = pieces.upper_bound(offset);
  if (at != pieces.begin()) --at;
  for (; at != pieces.end() && at->first <= offset; ++at) offset = std::max(offset, at->first + at->second.size());
  return offset;
}

std::uint64_t ShownText::EndOf(const Pieces& pieces) {
  return pieces.empty() ? 0 : pieces.rbegin()->first + pieces.rbegin()->second.size();
}

bool ShownText::Insert(Pieces& pieces, std::uint64_t offset, ByteView bytes) {
  const std::uint64_t end = offset + bytes.size();
  bool has_lacked = false;
  for (std::uint64_t gap = FindGap(pieces, offset); gap < end; gap = FindGap(pieces, gap)) {
    const auto next = pieces.upper_bound(gap);
    const auto before = next == pieces.begin() ? pieces.end() : std::prev(next);
    const bool can_grow = before != pieces.end() && before->first + before->second.bytes.size() == gap &&
                          before->second.bytes.size() < kSealedBytes;
    Bytes& piece = (can_grow ? before->second : pieces[gap]).bytes;
    const std::uint64_t gap_end = next == pieces.end() ? end : std::min(end, next->first);
    Append(piece, bytes.subspan(gap - offset, std::min(gap_end - gap, kSealedBytes - piece.size())));
    has_lacked = true;
  }
  return has_lacked;
}

// A piece that cannot be read is no reason to let go of any. It cannot be saved either, so nothing more is shown.
bool ShownText::Agrees(const Pieces& pieces, std::uint64_t offset, ByteView bytes) const {
  return std::ranges::all_of(pieces, [&](const auto& one) {
    const auto& [start, piece] = one;
    const std::uint64_t first = std::max(offset, start);
    const std::uint64_t end = std::min(offset + bytes.size(), start + piece.size());
    if (first >= end) return true;
    const ByteView theirs = bytes.subspan(first - offset, end - first);
    if (!piece.bytes.empty())
      return std::ranges::equal(theirs, ByteView(piece.bytes).subspan(first - start, end - first));
    const Result<Bytes> own = FileReader(*store_.source, piece.sealed).ReadRange(first - start, end - first);
    return !own || std::ranges::equal(theirs, *own);
  });
}

const ShownText::Log* ShownText::Find(std::uint32_t test, const std::string& log) const {
  const auto found = tests_.find(test);
  return found != tests_.end() && found->second.logs.contains(log) ? &found->second.logs.at(log) : nullptr;
}

}  // namespace tine
