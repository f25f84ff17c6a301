#include "cluster/catalog/log_stream.h"

#include <algorithm>
#include <functional>

#include "base/checksum.h"

namespace tine {
namespace {

using namespace std::chrono_literals;

// How long a silent replica is waited for.
constexpr auto kPatience = 60s;

// A frame is a size, the append, and a Checksum after each. The size has its own, or else a wrong one would pass for a
// write that was cut short.
constexpr std::size_t kHeaderBytes = sizeof(std::uint64_t) + sizeof(Checksum);

Checksum ChecksumOf(ByteView part, const FramePlace& place) {
  return Checksum::Of(BytesOf(HashValues("log frame", place, HashBytes(part))));
}

bool EndsWithItsChecksum(ByteView bytes, const FramePlace& place) {
  return ChecksumOf(bytes.first(bytes.size() - sizeof(Checksum)), place) ==
         Checksum::Read(bytes.last(sizeof(Checksum)));
}

// Removes the first frame from `stream`, and gives its append, unless it is cut or damaged.
std::optional<ByteView> TakeFrame(ByteView& stream, FramePlace& start) {
  const std::optional<std::uint64_t> size = FirstFrameBytes(stream, start);
  if (!size || *size > stream.size()) return std::nullopt;
  const ByteView body = stream.subspan(kHeaderBytes, *size - kHeaderBytes);
  if (!EndsWithItsChecksum(body, start)) return std::nullopt;
  stream = stream.subspan(*size);
  start.offset += *size;
  return body.first(body.size() - sizeof(Checksum));
}

// Whether a crash could have left this, which starts with a bad frame: the frame's end is missing, or is zeros as is
// all that follows.
bool IsCutShort(ByteView rest, const FramePlace& start) {
  const std::uint64_t end = FirstFrameBytes(rest, start).value_or(kHeaderBytes);
  if (rest.size() < end) return true;
  return std::ranges::all_of(rest.subspan(end - sizeof(Checksum)), [](std::uint8_t byte) { return byte == 0; });
}

enum class Ending : std::uint8_t { kClean, kCutShort, kDamaged };

// Hands the stream's appends to `take`, up to the first that is cut or damaged.
Ending Parse(ByteView stream, FramePlace start, const std::function<void(LogAppend)>& take) {
  while (!stream.empty()) {
    const std::optional<ByteView> encoded = TakeFrame(stream, start);
    if (!encoded) return IsCutShort(stream, start) ? Ending::kCutShort : Ending::kDamaged;
    Result<LogAppend> append = Decode<LogAppend>(*encoded, "log append");
    if (!append) return Ending::kDamaged;
    take(*std::move(append));
  }
  return Ending::kClean;
}

// All that matters of a copy that is not the longest.
struct Survey {
  std::size_t appends = 0;
  bool present = false;  // It is there, and not damaged.
  bool certain = false;  // It lacks nothing that was safe.
};

Survey SurveyOf(const LogName& name, const SealedCopy& copy) {
  if (!copy.stream) return {};
  std::size_t appends = 0;
  const Ending ending = Parse(*copy.stream, {name}, [&](const LogAppend& /*append*/) { ++appends; });
  return {appends, ending != Ending::kDamaged, ending == Ending::kClean && copy.unbroken};
}

}  // namespace

void AppendFrame(Bytes& stream, const FramePlace& start, ByteView append) {
  const FramePlace place{start.log, start.offset + stream.size()};
  const std::uint64_t size = append.size();
  for (const ByteView part : {BytesOf(size), append}) {
    Append(stream, part);
    Append(stream, BytesOf(ChecksumOf(part, place)));
  }
}

std::optional<std::uint64_t> FirstFrameBytes(ByteView stream, const FramePlace& start) {
  if (stream.size() < kHeaderBytes || !EndsWithItsChecksum(stream.first(kHeaderBytes), start)) return std::nullopt;
  std::uint64_t size = 0;
  std::memcpy(&size, stream.data(), sizeof size);
  if (size > INT64_MAX) return std::nullopt;
  return kHeaderBytes + size + sizeof(Checksum);
}

std::size_t IntactBytes(ByteView stream, const FramePlace& start) {
  ByteView rest = stream;
  for (FramePlace place = start; TakeFrame(rest, place);) {
  }
  return stream.size() - rest.size();
}

void AddCopy(const LogName& name, std::vector<SealedCopy>& copies, SealedCopy copy) {
  if (!copies.empty()) {
    Survey survey = SurveyOf(name, copy);
    if (const Survey first = SurveyOf(name, copies.front()); survey.appends > first.appends) {
      copies.front() = std::move(copy);
      survey = first;
    }
    copy = survey.present ? SealedCopy{Bytes(), survey.certain} : SealedCopy();
  }
  copies.push_back(std::move(copy));
}

Result<std::vector<LogAppend>> AdoptLog(const LogName& name, std::size_t replica_count,
                                        std::span<const SealedCopy> copies, std::chrono::nanoseconds waited) {
  ByteView longest;
  Survey all;
  std::size_t present = 0;
  for (const SealedCopy& copy : copies) {
    const Survey survey = SurveyOf(name, copy);
    if (survey.appends > all.appends) longest = *copy.stream;
    present += survey.present;
    all = {std::max(all.appends, survey.appends), all.present || survey.present, all.certain || survey.certain};
  }
  // A restarted replica may have come back with an old disk, and so may two. So it takes three, or else all.
  const bool heard_all = copies.size() == replica_count;
  if (all.certain || present >= kCopies || (heard_all && all.present)) {
    std::vector<LogAppend> appends;
    Parse(longest, {name}, [&](LogAppend append) { appends.push_back(std::move(append)); });
    return appends;
  }
  if (heard_all || waited >= kPatience) {
    return Fail(ErrorKind::kAbort,
                "the nodes that held the run's input log were lost, or their copies damaged; run the job again");
  }
  return Fail(ErrorKind::kUnavailable, "waiting for the nodes that hold the run's input log");
}

}  // namespace tine
