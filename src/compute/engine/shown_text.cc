#include "compute/engine/shown_text.h"

#include <algorithm>
#include <ranges>

#include "data/store/blobs_over.h"
#include "execute/task/test_list.h"
#include "execute/task/test_text.h"
#include "runs/run/outputs.h"

namespace tine {
namespace {

// A multiple of a chunk, so that the pieces of a log that is read from its start share their blobs with the whole.
constexpr std::uint64_t kSealedBytes = 16 * kChunkBytes;
constexpr std::uint64_t kMostUnsealedBytes = 16 << 20;  // Of all tests together.
// A cancellation stays in the memory of the lead and of the input log's replicas until the run ends.
constexpr std::uint64_t kMostBytesOfCancellation = 32 << 20;

bool IsText(const std::string& name) { return name == kStdoutLog || name == kStderrLog; }

// Of a parting look's log, which may lack its middle.
std::map<std::uint64_t, ByteView> PiecesOf(const ViewOfTest::Part& part) {
  const ByteView bytes = part.bytes;
  const std::size_t longest = std::min(TestText::DescribeGap(UINT64_MAX).size(), bytes.size());
  for (std::size_t note_bytes = TestText::DescribeGap(0).size(); note_bytes <= longest; ++note_bytes) {
    const std::uint64_t kept = bytes.size() - note_bytes;
    const std::uint64_t start = kept - kept / 2;
    if (kept < part.file_bytes &&
        AsText(bytes.subspan(start, note_bytes)) == TestText::DescribeGap(part.file_bytes - kept)) {
      return {{0, bytes.first(start)}, {part.file_bytes - kept / 2, bytes.last(kept / 2)}};
    }
  }
  return {{0, bytes}};
}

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
  std::erase_if(tests_, [&](const auto& test) { return boost::icl::contains(saved_tests, test.first); });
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
  for (const auto& [number, test] : tests_) {
    for (const auto& [name, log] : test.logs) {
      for (const auto& [offset, piece] : log.pieces) size_bytes += piece.size();
    }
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

Result<Cancellation> ShownText::Complete(std::uint32_t number, ViewOfTest parting, bool may_compress) const {
  Cancellation left{.view = {.test = parting.test, .files = parting.files}};
  const auto shown = tests_.find(number);
  if (shown == tests_.end()) return left;
  left.view.test = shown->second.name;
  std::uint64_t room_bytes = kMostBytesOfCancellation;
  for (const auto& [name, log] : shown->second.logs) {
    const auto read = [&](const TakeBytes& take) { return ReadWith(log.pieces, parting, name, take); };
    left.view.files.erase(name);
    if (may_compress && EndOf(log.pieces) >= kSealedBytes) {
      room_bytes -= (left.long_logs[name] = TRY(CompressLog(read, room_bytes))).size();
      continue;
    }
    ViewOfTest::Part& part = left.view.files[name];
    TRY(read([&](ByteView bytes) -> Result<> {
      if (bytes.size() > room_bytes) return Fail(ErrorKind::kBadInput, "it is too long");
      room_bytes -= bytes.size();
      Append(part.bytes, bytes);
      return {};
    }));
    part.file_bytes = part.bytes.size();
  }
  return left;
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
    const std::string& test = tests_.contains(number) ? tests_.at(number).name : view.test;
    std::map<std::string, FileRef> files = TRY(WriteFilesOf(number, view, salvage, memory, to));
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
Result<std::map<std::string, FileRef>> ShownText::WriteFilesOf(std::uint32_t number, const ViewOfTest& parting,
                                                               Salvage& salvage, BlobSink& memory,
                                                               Destination& to) const {
  std::map<std::string, FileRef> files;
  std::multimap<std::pair<bool, std::uint64_t>, std::string> wholes;  // Its text first, and then the smallest.
  for (const auto& [name, file] : parting.whole) wholes.emplace(std::pair(!IsText(name), file.size), name);
  for (const auto& [order, name] : wholes) {
    const FileRef& file = parting.whole.at(name);
    if (const Log* log = Find(number, name); log != nullptr && EndOf(log->pieces) > file.size) continue;
    if (!salvage.packed.Has(file)) {
      if (file.size > to.room_bytes || !CopyOutput({TaskId::Root().Child(number), file}, *salvage.blobs, to.sink))
        continue;
      to.room_bytes -= file.size;
      salvage.packed.unpacked.insert(file);
    }
    files[name] = file;
  }
  if (const auto shown = tests_.find(number); shown != tests_.end()) {
    for (const auto& [name, log] : shown->second.logs) {
      if (files.contains(name)) continue;
      FileWriter writer(to.sink);
      TRY(ReadWith(log.pieces, parting, name, std::bind_front(&FileWriter::Append, &writer)));
      salvage.packed.unpacked.insert(files[name] = TRY(std::move(writer).Finish()));
    }
  }
  for (const auto& [name, part] : parting.files) {
    if (!files.contains(name)) files[name] = TRY(WriteFile(memory, part.bytes));
  }
  return files;
}

Result<> ShownText::ReadWith(Pieces pieces, const ViewOfTest& parting, const std::string& name,
                             const TakeBytes& take) const {
  if (const auto part = parting.files.find(name); part != parting.files.end()) {
    std::map<std::uint64_t, ByteView> last = PiecesOf(part->second);
    const bool agrees =
        std::ranges::all_of(last, [&](const auto& one) { return Agrees(pieces, one.first, one.second); });
    // A file can be written again. Text cannot, so then the look is of an earlier attempt, which had logged nothing.
    if (!agrees) IsText(name) ? last.clear() : pieces.clear();
    for (const auto& [offset, bytes] : last) Insert(pieces, offset, bytes);
  }
  for (std::uint64_t end = 0; const auto& [offset, piece] : pieces) {
    if (offset > end) TRY(take(AsBytes(TestText::DescribeGap(offset - end))));
    TRY(piece.bytes.empty() ? FileReader(*store_.source, piece.sealed).ForEachChunk(take) : take(piece.bytes));
    end = offset + piece.size();
  }
  return {};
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
