#include "compute/engine/shown_text.h"

#include <algorithm>
#include <bit>
#include <ranges>

#include "data/store/blobs_over.h"
#include "execute/task/cancelled_test.h"
#include "execute/task/test_list.h"
#include "execute/task/test_text.h"

namespace tine {
namespace {

using Pieces = std::map<std::uint64_t, Bytes>;

constexpr std::size_t kMostOtherLogs = 62;  // Beside its text, as in a parting look.
constexpr std::size_t kMostPieces = 256;    // Of one log.

bool IsText(const std::string& name) { return name == kStdoutLog || name == kStderrLog; }

std::uint64_t BytesIn(const Pieces& pieces) {
  std::uint64_t size_bytes = 0;
  for (const auto& [offset, bytes] : pieces) size_bytes += bytes.size();
  return size_bytes;
}

std::uint64_t EndOfLast(const Pieces& pieces) {
  return pieces.empty() ? 0 : pieces.rbegin()->first + pieces.rbegin()->second.size();
}

std::uint64_t BytesFromStart(const Pieces& pieces) { return pieces.contains(0) ? pieces.at(0).size() : 0; }

std::vector<std::pair<std::uint64_t, std::size_t>> LayoutOf(const Pieces& pieces) {
  std::vector<std::pair<std::uint64_t, std::size_t>> layout;
  for (const auto& [offset, bytes] : pieces) layout.emplace_back(offset, bytes.size());
  return layout;
}

bool Agrees(const Pieces& pieces, std::uint64_t offset, ByteView bytes) {
  return std::ranges::all_of(pieces, [&](const auto& piece) {
    const std::uint64_t first = std::max(offset, piece.first);
    const std::uint64_t end = std::min(offset + bytes.size(), piece.first + piece.second.size());
    return first >= end || std::ranges::equal(bytes.subspan(first - offset, end - first),
                                              ByteView(piece.second).subspan(first - piece.first, end - first));
  });
}

// The bytes must agree with those that it has.
void Insert(Pieces& pieces, std::uint64_t offset, ByteView bytes) {
  if (bytes.empty()) return;
  auto at = pieces.upper_bound(offset);
  const bool touches = at != pieces.begin() && std::prev(at)->first + std::prev(at)->second.size() >= offset;
  at = touches ? std::prev(at) : pieces.try_emplace(offset).first;
  const auto end = [&] { return at->first + at->second.size(); };
  const auto extend = [&](std::uint64_t from, ByteView more) {
    Append(at->second, more.subspan(std::min<std::uint64_t>(end() - from, more.size())));
  };
  extend(offset, bytes);
  for (auto next = std::next(at); next != pieces.end() && next->first <= end(); next = pieces.erase(next)) {
    extend(next->first, next->second);
  }
  if (pieces.size() > kMostPieces) pieces.erase(std::next(pieces.begin(), kMostPieces / 2));
}

// The most that each may have, if the smaller ones leave what they do not need to the others.
std::uint64_t ShareOf(std::vector<std::uint64_t> sizes, std::uint64_t room_bytes) {
  std::ranges::sort(sizes);
  for (std::size_t left = sizes.size(); const std::uint64_t size : sizes) {
    if (size > room_bytes / left) return room_bytes / left;
    room_bytes -= size;
    --left;
  }
  return UINT64_MAX;
}

// Keeps `most_bytes`, and up to two grains more: it cuts only at multiples of those.
void DropMiddle(Pieces& pieces, std::uint64_t most_bytes, std::uint64_t grain_bytes) {
  const std::uint64_t size_bytes = BytesIn(pieces);
  if (size_bytes <= most_bytes) return;
  const std::uint64_t first_dropped = most_bytes - most_bytes / 2;
  const std::uint64_t end_of_dropped = size_bytes - most_bytes / 2;
  std::uint64_t passed = 0;
  for (auto& [offset, bytes] : std::exchange(pieces, {})) {
    const std::uint64_t size = bytes.size();
    const auto within = [&](std::uint64_t place) { return std::clamp(place, passed, passed + size) - passed; };
    std::uint64_t from = within(first_dropped);
    std::uint64_t to = within(end_of_dropped);
    passed += size;
    if (from > 0) from += (grain_bytes - (offset + from) % grain_bytes) % grain_bytes;
    if (to < size) to -= std::min(to, (offset + to) % grain_bytes);
    if (from >= to) {
      pieces[offset] = std::move(bytes);
      continue;
    }
    if (from > 0) pieces[offset] = ToBytes(ByteView(bytes).first(from));
    if (to < size) pieces[offset + to] = ToBytes(ByteView(bytes).subspan(to));
  }
}

// Of a parting look's log, which may lack its middle.
Pieces PiecesOf(const ViewOfTest::Part& part) {
  const ByteView bytes = part.bytes;
  const std::size_t longest = std::min(TestText::DescribeGap(UINT64_MAX).size(), bytes.size());
  for (std::size_t note_bytes = TestText::DescribeGap(0).size(); note_bytes <= longest; ++note_bytes) {
    const std::uint64_t kept = bytes.size() - note_bytes;
    const std::uint64_t start = kept - kept / 2;
    if (kept < part.file_bytes &&
        AsText(bytes.subspan(start, note_bytes)) == TestText::DescribeGap(part.file_bytes - kept)) {
      return {{0, ToBytes(bytes.first(start))}, {part.file_bytes - kept / 2, ToBytes(bytes.last(kept / 2))}};
    }
  }
  return {{0, part.bytes}};
}

ViewOfTest::Part PartOf(const Pieces& pieces) {
  ViewOfTest::Part part;
  for (const auto& [offset, bytes] : pieces) {
    if (offset > part.file_bytes) Append(part.bytes, AsBytes(TestText::DescribeGap(offset - part.file_bytes)));
    Append(part.bytes, bytes);
    part.file_bytes = offset + bytes.size();
  }
  return part;
}

std::optional<std::uint64_t> OffsetOf(const TestLook& look, const std::string& name, const ViewOfTest::Part& part) {
  if (part.bytes.empty() || part.bytes.size() > part.file_bytes) return std::nullopt;
  if (look.kind == TestLook::Kind::kEnds && look.offsets.empty()) return part.file_bytes - part.bytes.size();
  const auto asked = look.offsets.find(name);
  if (look.kind != TestLook::Kind::kOnward || asked == look.offsets.end()) return std::nullopt;
  return asked->second;
}

}  // namespace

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
    log.saved_bytes = BytesFromStart(log.pieces);
  }
  return {};
}

Result<std::vector<ShownPiece>> ShownText::Write(const schedule::Indexes& saved_tests, BlobSink& sink) {
  std::erase_if(tests_, [&](const auto& test) { return boost::icl::contains(saved_tests, test.first); });
  std::vector<ShownPiece> pieces;
  for (const auto& [number, test] : tests_) {
    for (const auto& [name, log] : test.logs) {
      for (const auto& [offset, bytes] : log.pieces) {
        pieces.push_back({number, test.name, name, offset, TRY(WriteFile(sink, bytes))});
      }
    }
  }
  return pieces;
}

std::optional<ShownText::Version> ShownText::Add(std::uint32_t number, const TestLook& look, const ViewOfTest& view) {
  bool has_bytes = false;
  for (const auto& [name, part] : view.files) {
    const std::optional<std::uint64_t> offset = OffsetOf(look, name, part);
    if (!offset) continue;
    has_bytes = true;
    Test& test = tests_[number];
    test.name = view.test;
    const auto others = std::ranges::count_if(test.logs | std::views::keys, std::not_fn(IsText));
    if (!IsText(name) && !test.logs.contains(name) && std::cmp_greater_equal(others, kMostOtherLogs)) continue;
    Log& log = test.logs[name];
    if (!Agrees(log.pieces, *offset, part.bytes)) log = {};  // The test has written the file again.
    const auto before = LayoutOf(log.pieces);
    Insert(log.pieces, *offset, part.bytes);
    Fit(test, TestLook::kMostBytes, /*is_exact=*/false);
    if (LayoutOf(log.pieces) == before) continue;
    test.version = ++last_version_;
    test.is_saved = false;
  }
  if (!has_bytes || tests_[number].is_saved) return std::nullopt;
  FitAll();
  return tests_[number].version;
}

void ShownText::NoteSaved(std::uint32_t number, Version version) {
  const auto test = tests_.find(number);
  if (test == tests_.end() || test->second.version != version) return;
  test->second.is_saved = true;
  for (auto& [name, log] : test->second.logs) log.saved_bytes = BytesFromStart(log.pieces);
}

bool ShownText::KeepSaved(std::uint32_t test, const TestLook& look, ViewOfTest& view) const {
  if (look.kind != TestLook::Kind::kOnward) return false;
  bool has_any = false;
  for (auto& [name, part] : view.files) {
    const Log* log = Find(test, name);
    const std::uint64_t saved_bytes = log != nullptr ? log->saved_bytes : 0;
    const std::uint64_t offset = std::min(OffsetOf(look, name, part).value_or(saved_bytes), saved_bytes);
    part.bytes.resize(std::min<std::uint64_t>(part.bytes.size(), saved_bytes - offset));
    has_any |= !part.bytes.empty();
  }
  return has_any;
}

std::uint64_t ShownText::EndOf(std::uint32_t test, const std::string& log) const {
  const Log* found = Find(test, log);
  return found != nullptr ? EndOfLast(found->pieces) : 0;
}

ViewOfTest ShownText::Complete(std::uint32_t number, ViewOfTest parting, std::uint64_t room_bytes) const {
  const auto is_ahead = [&](const auto& log) {
    const auto part = parting.files.find(log.first);
    return part == parting.files.end() || part->second.file_bytes < EndOfLast(log.second.pieces);
  };
  const auto shown = tests_.find(number);
  if (shown == tests_.end() || std::ranges::none_of(shown->second.logs, is_ahead)) return parting;

  Test test = shown->second;
  std::multimap<std::uint64_t, std::string> other_files;
  for (const auto& [name, part] : parting.files) {
    const Pieces pieces = PiecesOf(part);
    if (!test.logs.contains(name) && !name.ends_with(".log") && pieces.size() == 1) {
      other_files.emplace(part.bytes.size(), name);
      continue;
    }
    Pieces& all = test.logs[name].pieces;
    if (!std::ranges::all_of(pieces, [&](const auto& piece) { return Agrees(all, piece.first, piece.second); })) {
      all.clear();
    }
    for (const auto& [offset, bytes] : pieces) Insert(all, offset, bytes);
  }
  Fit(test, room_bytes, /*is_exact=*/true);
  room_bytes -= SizeOf(test);
  ViewOfTest view{.test = test.name};
  for (const auto& [name, log] : test.logs) view.files[name] = PartOf(log.pieces);
  for (const char* name : {kStdoutLog, kStderrLog}) view.files.try_emplace(name);
  for (const auto& [size_bytes, name] : other_files) {
    if (size_bytes > room_bytes) break;
    room_bytes -= size_bytes;
    view.files[name] = std::move(parting.files[name]);
  }
  return view;
}

Result<> ShownText::AddTo(Salvage& salvage, const ViewsOfTests& parting) const {
  std::set<std::uint32_t> stopped;
  for (const auto& [number, view] : parting) stopped.insert(number);
  for (const auto& [number, test] : tests_) stopped.insert(number);
  if (stopped.empty()) return {};
  std::set<std::uint32_t> ended;
  for (const Salvage::Child& child : salvage.ended) ended.insert(TaskId::FirstTryOf(child.task.number()));
  const auto is_unfinished = [&](std::uint32_t number) { return !ended.contains(number); };
  const std::uint64_t count = std::max<std::uint64_t>(std::ranges::count_if(stopped, is_unfinished), 1);
  auto blobs = std::make_unique<BlobsOver>(std::move(salvage.blobs));
  BlobSink& sink = *blobs;
  salvage.blobs = std::move(blobs);
  for (const std::uint32_t number : stopped) {
    const bool has_parted = is_unfinished(number) && parting.contains(number);
    ViewOfTest view = Complete(number, has_parted ? parting.at(number) : ViewOfTest(),
                               std::min(TestLook::kMostBytes, kMostBytes / count));
    // The text of one that has ended is used only if its own files turn out to be lost.
    std::erase_if(view.files, [&](const auto& file) {
      return !is_unfinished(number) && (!IsText(file.first) || file.second.bytes.empty());
    });
    TRY(AddFilesOfView(view, TaskId::Root().Child(number), sink, salvage.files_of_unfinished));
  }
  return {};
}

std::uint64_t ShownText::SizeOf(const Test& test) {
  std::uint64_t size_bytes = 0;
  for (const auto& [name, log] : test.logs) size_bytes += BytesIn(log.pieces);
  return size_bytes;
}

// Unless it is exact it cuts between chunks, so that a new line leaves all but the last of those as they were saved.
void ShownText::Fit(Test& test, std::uint64_t room_bytes, bool is_exact) {
  std::vector<std::uint64_t> sizes;
  for (const auto& [name, log] : test.logs) sizes.push_back(BytesIn(log.pieces));
  const std::uint64_t share = ShareOf(std::move(sizes), room_bytes);
  const std::uint64_t grain = is_exact ? 1 : std::clamp<std::uint64_t>(std::bit_floor(share / 16), 1, kChunkBytes);
  for (auto& [name, log] : test.logs) DropMiddle(log.pieces, share, grain);
}

void ShownText::FitAll() {
  std::vector<std::uint64_t> sizes;
  for (const auto& [number, test] : tests_) sizes.push_back(SizeOf(test));
  const std::uint64_t share = ShareOf(std::move(sizes), kMostBytes);
  for (auto& [number, test] : tests_) {
    if (SizeOf(test) > share) Fit(test, share, /*is_exact=*/false);
  }
}

const ShownText::Log* ShownText::Find(std::uint32_t test, const std::string& log) const {
  const auto found = tests_.find(test);
  return found != tests_.end() && found->second.logs.contains(log) ? &found->second.logs.at(log) : nullptr;
}

}  // namespace tine
