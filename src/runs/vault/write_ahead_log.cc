#include "runs/vault/write_ahead_log.h"

#include <algorithm>
#include <bit>

#include "runs/vault/checked_pages.h"

namespace tine {
namespace {

// Offsets in the log's index.
constexpr std::size_t kFrameCountField = 16;
constexpr std::size_t kIndexSaltField = 32;

constexpr std::size_t kFrameHeaderBytes = 24;
constexpr std::size_t kFrameBytes = kFrameHeaderBytes + kIndexPageBytes;
constexpr std::size_t kFramesPerRead = 32;
// The magic number, the version and the size of a page.
constexpr std::array<std::uint8_t, 12> kLogHeaderStart = {0x37, 0x7f, 0x06, 0x82, 0, 0x2d, 0xe2, 0x18, 0, 0, 0x10, 0};
// For a frame: it is of a page beyond the end of any index, and ends no commit.
constexpr std::array<std::uint8_t, 8> kOfNoPage = {0x7f, 0xff, 0xff, 0xff, 0, 0, 0, 0};

std::uint32_t WordAt(ByteView bytes, std::size_t offset) {
  std::uint32_t word = 0;
  std::memcpy(&word, bytes.data() + offset, sizeof word);
  return word;
}

// SQLite's checksum, which runs on through the whole log.
class RunningSum {
 public:
  RunningSum() = default;
  // As it was at the end of this header, of the log or of a frame.
  explicit RunningSum(ByteView header)
      : first_(std::byteswap(WordAt(header.last(8), 0))), second_(std::byteswap(WordAt(header.last(8), 4))) {}

  void StoreIn(MutableByteView header) const {
    std::ranges::copy(BytesOf(std::array{std::byteswap(first_), std::byteswap(second_)}), header.last(8).begin());
  }
  void Add(ByteView bytes) {
    for (std::size_t offset = 0; offset < bytes.size(); offset += 8) {
      first_ += WordAt(bytes, offset) + second_;
      second_ += WordAt(bytes, offset + 4) + first_;
    }
  }
  bool Matches(ByteView stored) const {
    return std::byteswap(WordAt(stored, 0)) == first_ && std::byteswap(WordAt(stored, 4)) == second_;
  }

 private:
  std::uint32_t first_ = 0;
  std::uint32_t second_ = 0;
};

std::unexpected<Error> DamagedAt(std::uint64_t offset) {
  return Fail(ErrorKind::kBadInput, "the index's log is damaged or cut short, near byte {}", offset);
}

std::uint64_t OffsetOf(std::size_t frame) { return kLogHeaderBytes + frame * kFrameBytes; }

struct Frame {
  Bytes header;
  Bytes page;

  ByteView salt() const { return std::span(header).subspan(8, 8); }
  bool ends_commit() const { return WordAt(header, 4) != 0; }
  // False if it is ruined.
  bool CorrectPage() { return UnsealPage(page) != Checksum::Finding::kDamaged; }
  RunningSum SumAfter(ByteView last_header) const {
    RunningSum sum(last_header);
    sum.Add(std::span(header).first(8));
    sum.Add(page);
    return sum;
  }
  bool Follows(ByteView last_header) const {
    return std::ranges::equal(salt(), last_header.last(16).first(8)) &&
           SumAfter(last_header).Matches(std::span(header).last(8));
  }
};

// Nothing at the end of the file.
Result<std::optional<Frame>> ReadFrame(const LogReader& read, std::size_t number) {
  const ByteView bytes = TRY(read(OffsetOf(number), kFrameBytes));
  if (bytes.size() != kFrameBytes) return std::nullopt;
  return Frame{ToBytes(bytes.first(kFrameHeaderBytes)), ToBytes(bytes.last(kIndexPageBytes))};
}

bool IsLogHeader(ByteView header) {
  RunningSum sum;
  sum.Add(header.first(24));
  return std::ranges::equal(header.first(kLogHeaderStart.size()), kLogHeaderStart) && sum.Matches(header.last(8));
}

// The values of `bytes` that differ in one byte, and for which `fits` holds. It is left as it was.
std::vector<Bytes> Corrections(Bytes& bytes, const std::function<bool()>& fits) {
  std::vector<Bytes> found;
  for (std::uint8_t& byte : bytes) {
    for (int tried = 0; tried < UINT8_MAX; ++tried) {
      ++byte;
      if (fits()) found.push_back(bytes);
    }
    ++byte;
  }
  return found;
}

// The log's header. If it is ruined, one is made up for the first frames that follow each other; or there is none.
Result<std::optional<Bytes>> SurveyHeader(const LogReader& read, LogSurvey& survey) {
  Bytes header = ToBytes(TRY(read(0, kLogHeaderBytes)));
  if (header.size() == kLogHeaderBytes && IsLogHeader(header)) return header;
  std::optional<Frame> last = TRY(ReadFrame(read, 0));
  if (!last) return std::nullopt;
  const std::vector<Bytes> found = Corrections(header, [&] { return IsLogHeader(header) && last->Follows(header); });
  if (!found.empty()) return survey.corrected[0] = found[0];

  for (std::size_t number = 1;; ++number) {
    std::optional<Frame> frame = TRY(ReadFrame(read, number));
    if (!frame) return std::nullopt;
    if (frame->CorrectPage() && frame->Follows(last->header)) break;
    last = std::move(frame);
  }
  std::ranges::copy(kLogHeaderStart, header.begin());
  std::ranges::copy(last->salt(), header.begin() + 16);
  RunningSum sum;
  sum.Add(std::span(header).first(24));
  sum.StoreIn(header);
  survey.is_broken = true;
  return survey.past_break[0] = header;
}

// Advances `last_header` to that of the last frame which follows on.
Result<> SurveyUpToBreak(const LogReader& read, Bytes& last_header, LogSurvey& survey) {
  for (; std::optional<Frame> frame = TRY(ReadFrame(read, survey.frames)); ++survey.frames) {
    if (!frame->Follows(last_header) && !frame->CorrectPage()) break;
    if (!frame->Follows(last_header)) {
      std::vector<Bytes> found = Corrections(frame->header, [&] { return frame->Follows(last_header); });
      // The sum is weak, and may fit two ways. Then the next frame tells.
      const std::optional<Frame> next = TRY(ReadFrame(read, survey.frames + 1));
      const auto leads_on = [&](const Bytes& header) { return next && next->Follows(header); };
      if (std::ranges::any_of(found, leads_on)) std::erase_if(found, std::not_fn(leads_on));
      survey.is_broken = found.size() > 1;
      if (found.size() != 1) break;
      frame->header = survey.corrected[OffsetOf(survey.frames)] = found[0];
    }
    last_header = std::move(frame->header);
  }
  return {};
}

// What a transaction that failed leaves after the end is whole frames, of which only the first does not follow on.
Result<> SurveyPastBreak(const LogReader& read, Bytes last_header, LogSurvey& survey) {
  Bytes last_stored = last_header;
  bool has_ruin = false;
  for (std::size_t number = survey.frames; std::optional<Frame> frame = TRY(ReadFrame(read, number)); ++number) {
    const bool is_whole = frame->CorrectPage() && std::ranges::equal(frame->salt(), survey.salt);
    const bool follows = is_whole && frame->Follows(last_stored);
    has_ruin |= !is_whole || (!follows && number == survey.frames + 1);
    survey.is_broken |= has_ruin && is_whole && frame->ends_commit();

    last_stored = frame->header;
    if (!is_whole) std::ranges::copy(kOfNoPage, frame->header.begin());
    std::ranges::copy(survey.salt, frame->header.begin() + 8);
    frame->SumAfter(last_header).StoreIn(frame->header);
    last_header = survey.past_break[OffsetOf(number)] = frame->header;
  }
  if (!survey.is_broken) survey.past_break.clear();
  return {};
}

}  // namespace

Result<LogSurvey> SurveyLog(const LogReader& read) {
  LogSurvey survey;
  std::optional<Bytes> header = TRY(SurveyHeader(read, survey));
  if (!header) return survey;
  survey.salt = ToBytes(std::span(*header).subspan(16, 8));
  if (!survey.is_broken) TRY(SurveyUpToBreak(read, *header, survey));
  TRY(SurveyPastBreak(read, *header, survey));
  return survey;
}

Result<> CheckLogIsCorrectable(ByteView index, const LogReader& read) {
  const std::size_t frames = index.empty() ? 0 : WordAt(index, kFrameCountField);
  if (frames == 0) return {};
  const LogSurvey survey = TRY(SurveyLog(read));
  if (survey.frames >= frames && std::ranges::equal(survey.salt, index.subspan(kIndexSaltField, 8))) return {};
  return DamagedAt(OffsetOf(survey.frames));
}

Result<> CheckLogIsRecoverable(ByteView index, const LogReader& read) {
  const std::size_t frames = index.empty() ? 0 : WordAt(index, kFrameCountField);
  if (frames == 0) return {};
  const ByteView salt = index.subspan(kIndexSaltField, 8);

  const ByteView header = TRY(read(0, kLogHeaderBytes));
  if (header.size() != kLogHeaderBytes) return DamagedAt(0);
  RunningSum sum;
  sum.Add(header.first(24));
  if (!std::ranges::equal(header.subspan(16, 8), salt) || !sum.Matches(header.subspan(24))) return DamagedAt(0);

  for (std::size_t first = 0; first < frames; first += kFramesPerRead) {
    const std::uint64_t offset = kLogHeaderBytes + first * kFrameBytes;
    const std::size_t size = std::min(kFramesPerRead, frames - first) * kFrameBytes;
    const MutableByteView some = TRY(read(offset, size));
    if (some.size() != size) return DamagedAt(offset);
    for (std::size_t start = 0; start < size; start += kFrameBytes) {
      const MutableByteView frame = some.subspan(start, kFrameBytes);
      sum.Add(frame.first(8));
      sum.Add(frame.last(kIndexPageBytes));
      if (!std::ranges::equal(frame.subspan(8, 8), salt) || !sum.Matches(frame.subspan(16))) {
        return DamagedAt(offset + start);
      }
    }
  }
  return {};
}

}  // namespace tine
