#include "runs/run/salvage.h"

#include <algorithm>

#include "base/relative_name.h"
#include "execute/task/coverage_sum.h"
#include "runs/run/salvage_room.h"

namespace tine {
namespace {

// A sparse file takes its task no time, and would hold up a cancel for minutes.
constexpr std::uint64_t kMostBytesOfChild = 16ULL << 30;
constexpr std::size_t kChildrenPrefetchedAtOnce = 256;

bool IsStraight(const TextPiece& piece) { return piece.stream == abi::JobStreamOf(piece.stream); }

void Prefetch(std::span<const Salvage::Child> children, const Salvage& salvage) {
  std::vector<Ref> refs;
  for (const Salvage::Child& child : children) {
    for (const TextPiece& piece : child.text) {
      if (const Ref* ref = piece.text.ref()) refs.push_back(*ref);
    }
    for (const auto& [name, file] : child.files) {
      if (!salvage.packed.Has(file.contents)) refs.push_back({file.contents.root, file.maker});
    }
  }
  salvage.blobs->Prefetch(refs);
}

bool HasTooMuchText(const Salvage::Child& child, const Salvage& salvage) {
  if (!salvage.most_text_bytes) return false;
  std::uint64_t size_bytes = 0;
  for (const auto& [name, file] : child.appended) size_bytes += file.contents.size;
  for (const TextPiece& piece : child.text) {
    if (size_bytes > *salvage.most_text_bytes) break;
    if (const Result<Blob> text = piece.text.Read(*salvage.blobs)) size_bytes += text->bytes().size();
  }
  return size_bytes > *salvage.most_text_bytes;
}

// Brings all of the child's data that is not packed to this node, and returns its size.
Result<std::uint64_t> Fetch(const Salvage::Child& child, std::uint64_t room_bytes, const Salvage& salvage) {
  BlobSource& source = *salvage.blobs;
  std::map<std::string, OutputFile> unsaved = child.files;
  std::erase_if(unsaved, [&](const auto& file) { return salvage.packed.Has(file.second.contents); });
  std::uint64_t size_bytes = 0;
  const auto count = [&](std::uint64_t bytes) -> Result<> {
    if ((size_bytes += bytes) <= room_bytes) return {};
    return Fail(ErrorKind::kAbort, "they take over {} MiB", room_bytes >> 20);
  };
  for (const auto* files : {&std::as_const(unsaved), &child.appended}) {
    for (const auto& [name, file] : *files) TRY(count(file.contents.size));
  }
  for (const TextPiece& piece : child.text) TRY(count(TRY(piece.text.Read(source)).bytes().size()));
  for (const auto* files : {&std::as_const(unsaved), &child.appended}) {
    for (const auto& [name, file] : *files) {
      TRY(FileReader(source, file.contents, file.maker).ForEachChunk([](ByteView) { return Result<>(); }));
    }
  }
  return size_bytes;
}

Result<> AddText(const Salvage::Child& child, BlobSource& source, RecordBuilder& builder) {
  // What was sent straight to a stream of the job's is always published. What was sent to a file of the root's is so
  // only if the root had turned that descriptor back by the join.
  TextPosition straight = child.published;
  TextPosition redirected = child.published;
  for (const TextPiece& piece : child.text) {
    if (!IsStraight(piece) || redirected[piece.stream] == 0) continue;
    std::uint64_t& rest = redirected[piece.stream];
    rest -= std::min<std::uint64_t>(rest, TRY(piece.text.Read(source)).bytes().size());
  }
  for (const TextPiece& piece : child.text) {
    std::uint64_t& published = (IsStraight(piece) ? straight : redirected)[abi::JobStreamOf(piece.stream)];
    const Blob text = TRY(piece.text.Read(source));
    const ByteView fresh = text.bytes().subspan(std::min<std::uint64_t>(published, text.bytes().size()));
    published -= text.bytes().size() - fresh.size();
    TRY(builder.Add({.text = {{piece.task, abi::JobStreamOf(piece.stream), Payload{ToBytes(fresh)}}}}));
  }
  for (const auto& [name, file] : child.appended) {
    TRY(FileReader(source, file.contents, file.maker).ForEachChunk([&](ByteView chunk) {
      return builder.Add({.text = {{child.task, abi::Stream::kStdout, Payload{ToBytes(chunk)}}}});
    }));
  }
  return {};
}

Leftover LeftoverOf(const Salvage::Child& child) {
  using enum Leftover::Verdict;
  return {TaskId::FirstTryOf(child.task.number()), 1, child.failure ? kFailed : kPassed, child.failure.value_or(""),
          child.test};
}

}  // namespace

bool WritesToFiles(const TaskResult& result) {
  return !result.files.empty() || !result.appended.empty() || !std::ranges::all_of(result.transcript.text, IsStraight);
}

Result<RunRecord> RecordWithSalvage(RecordBuilder published, const Error& why, const Salvage& salvage,
                                    std::uint64_t free_bytes, BlobSink& sink) {
  const SalvageRoom room{free_bytes, [](std::uint32_t /*child*/) { return false; }};
  return RecordWithSalvage(std::move(published), why, salvage, room, sink);
}

Result<RunRecord> RecordWithSalvage(RecordBuilder published, const Error& why, const Salvage& salvage,
                                    const SalvageRoom& room, BlobSink& sink) {
  std::uint64_t room_bytes = room.free_bytes / 2;
  std::vector<Leftover> leftovers = salvage.unfinished;
  std::map<std::string, OutputFile> files;
  std::uint64_t failed_count = 0;
  for (std::size_t i = 0; i < salvage.ended.size(); ++i) {
    const auto rest = std::span(salvage.ended).subspan(i);
    if (i % kChildrenPrefetchedAtOnce == 0) {
      Prefetch(rest.first(std::min(rest.size(), kChildrenPrefetchedAtOnce)), salvage);
    }
    Salvage::Child child = rest.front();
    std::erase_if(child.files, [](const auto& file) { return IsCoverageWork(file.first); });
    if (child.lacks_text || HasTooMuchText(child, salvage)) {
      child.lacks_text = true;
      child.text.clear();
      child.appended.clear();
    }
    if (!child.was_joined) {
      for (const auto& [name, file] : child.files) {
        if (!child.failure && RivalIn(files, name) != nullptr) child.failure = "conflict: " + Summarise({.file = name});
      }
      leftovers.push_back(LeftoverOf(child));
      failed_count += child.failure ? 1 : 0;
    }
    const bool is_saved = room.is_saved(TaskId::FirstTryOf(child.task.number()));
    const Result<std::uint64_t> size_bytes =
        Fetch(child, is_saved ? UINT64_MAX : std::min(room_bytes, kMostBytesOfChild), salvage);
    if (!size_bytes) {
      leftovers.push_back(
          {LeftoverOf(child).first, 1, Leftover::Verdict::kUnfinished,
           std::string(kChildNotKept) + "its text and files could not be kept: " + size_bytes.error().message});
      continue;
    }
    if (child.lacks_text) {
      leftovers.push_back({LeftoverOf(child).first, 1, Leftover::Verdict::kUnfinished,
                           "it had ended, and its files are kept, but not all of its text"});
    }
    room_bytes -= std::min(room_bytes, *size_bytes);
    TRY(AddText(child, *salvage.blobs, published));
    for (const auto& [name, file] : child.files) {
      if (RivalIn(files, name) == nullptr) files[name] = file;
    }
  }

  for (const auto& [name, file] : salvage.files_of_unfinished) {
    const std::uint64_t size_bytes = salvage.packed.Has(file.contents) ? 0 : file.contents.size;
    if (size_bytes > room_bytes || RivalIn(files, name) != nullptr) continue;
    room_bytes -= size_bytes;
    files[name] = file;
  }

  RunRecord record = TRY(published.SoFar(StatusAfter(why), why.message));
  TRY(SaveOutputs(files, salvage.packed, *salvage.blobs, sink, record));
  record.failed_leftover_count = failed_count;
  record.children_forked = salvage.ever_forked;
  std::ranges::sort(leftovers, {},
                    [](const Leftover& leftover) { return std::pair(leftover.first, leftover.verdict); });
  FileWriter writer(sink);
  for (const Leftover& leftover : leftovers) TRY(writer.Append(Encode(leftover)));
  record.leftovers = TRY(std::move(writer).Finish());
  return record;
}

}  // namespace tine
