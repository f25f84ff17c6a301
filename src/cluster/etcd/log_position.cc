#include "cluster/etcd/log_position.h"

#include <fcntl.h>
#include <nmmintrin.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <fstream>
#include <optional>
#include <string>

#include "base/fd.h"

namespace tine::etcd {
namespace {

namespace fs = std::filesystem;

enum RecordType : std::uint8_t { kEntry = 2, kHardState = 3, kChecksumSeed = 4, kSnapshot = 5 };
constexpr std::uint64_t kLargestRecordBytes = 16 << 20;

// As much of a protocol buffer as is needed here: the numbers in its first fields, and its one field of bytes.
struct Message {
  std::array<std::uint64_t, 4> numbers{};
  std::string_view bytes;
};

std::optional<std::uint64_t> TakeVarint(std::string_view& text) {
  std::uint64_t number = 0;
  for (int shift = 0; shift < 64 && !text.empty(); shift += 7) {
    const auto byte = static_cast<std::uint8_t>(text.front());
    text.remove_prefix(1);
    number |= std::uint64_t{byte & 0x7fU} << shift;
    if (byte < 0x80) return number;
  }
  return std::nullopt;
}

void AppendField(std::string& text, std::uint8_t tag, std::uint64_t number) {
  text.push_back(static_cast<char>(tag));
  for (; number >= 0x80; number >>= 7) text.push_back(static_cast<char>(number | 0x80));
  text.push_back(static_cast<char>(number));
}

std::optional<Message> Parse(std::string_view text) {
  Message message;
  while (!text.empty()) {
    const std::optional<std::uint64_t> tag = TakeVarint(text);
    const std::optional<std::uint64_t> value = TakeVarint(text);
    if (!tag || !value) return std::nullopt;
    if (*tag % 8 == 0) {
      if (*tag / 8 < message.numbers.size()) message.numbers[*tag / 8] = *value;
    } else if (*tag % 8 == 2 && *value <= text.size()) {
      message.bytes = text.substr(0, *value);
      text.remove_prefix(*value);
    } else {
      return std::nullopt;
    }
  }
  return message;
}

std::uint32_t ExtendCrc32c(std::uint32_t checksum, std::string_view bytes) {
  std::uint64_t state = ~checksum;
  for (std::uint64_t word = 0; bytes.size() >= sizeof word; bytes.remove_prefix(sizeof word)) {
    std::memcpy(&word, bytes.data(), sizeof word);
    state = _mm_crc32_u64(state, word);
  }
  for (const char byte : bytes) state = _mm_crc32_u8(state, byte);
  return ~static_cast<std::uint32_t>(state);
}

// The checksum does not cover a record's type, so one wrong byte could pass an entry off as something else.
bool HasShapeOf(std::uint64_t type, const Message& body) {
  const bool is_like_hard_state = body.bytes.empty() && body.numbers[1] != 0;  // Its term, or else an entry's kind.
  if (type == kEntry) return !is_like_hard_state && body.numbers[3] != 0;
  if (type == kHardState) return is_like_hard_state;
  return type != kSnapshot || body.numbers[3] == 0;
}

bool HasOnlyZerosLeft(std::ifstream& file) {
  const std::string zeros(1 << 16, '\0');
  for (std::string block = zeros; file;) {
    file.read(block.data(), std::ssize(block));
    if (block != zeros) return false;
  }
  return file.eof() && !file.bad();
}

// By etcd's own test: some sector of it was never written.
bool IsTorn(std::string_view frame, std::int64_t offset) {
  constexpr std::size_t kSectorBytes = 512;
  for (std::size_t size = kSectorBytes - offset % kSectorBytes; !frame.empty(); size = kSectorBytes) {
    if (frame.substr(0, size).find_first_not_of('\0') == std::string_view::npos) return true;
    frame.remove_prefix(std::min(size, frame.size()));
  }
  return false;
}

class LogReader {
 public:
  // Up to the mark of its end. False if the file has a bad record.
  bool Read(std::ifstream& file) {
    std::string frame;
    end_ = 0;
    // Each record follows a word with its length, and in the top byte how much padding comes after it.
    for (std::uint64_t word = 0; file.read(reinterpret_cast<char*>(&word), sizeof word) && word != 0;) {
      const std::uint64_t size = word << 8 >> 8;
      if (size > kLargestRecordBytes) return false;
      frame.resize(size + (word >> 56 & 7));
      if (!file.read(frame.data(), std::ssize(frame)) || !Take(std::string_view(frame).substr(0, size))) {
        is_torn_ = !file.bad() && (file.eof() || IsTorn(frame, end_ + std::int64_t{sizeof word}));
        return false;
      }
      end_ += std::ssize(frame) + std::int64_t{sizeof word};
    }
    return true;
  }

  // Of the records that were read from the last file.
  std::int64_t end() const { return end_; }

  // Of the bad record.
  bool is_torn() const { return is_torn_; }
  std::uint64_t term() const { return term_; }

  // To follow the last good record. It has no vote in that term.
  std::string FrameOfHardState(std::uint64_t term) const {
    std::string state;
    AppendField(state, 1 << 3, term);
    AppendField(state, 2 << 3, 0);
    AppendField(state, 3 << 3, committed_);
    std::string record;
    AppendField(record, 1 << 3, kHardState);
    AppendField(record, 2 << 3, ExtendCrc32c(checksum_, state));
    AppendField(record, 3 << 3 | 2, state.size());
    record += state;
    const std::uint64_t padding = -record.size() % 8;
    const std::uint64_t word = record.size() | (padding == 0 ? 0 : (0x80 | padding) << 56);
    return std::string(AsText(BytesOf(word))) + record + std::string(padding, '\0');
  }

  // etcd ignores a snapshot that it has not also recorded as committed.
  LogPosition position() const { return snapshot_.index <= committed_ ? std::max(snapshot_, entry_) : entry_; }

 private:
  bool Take(std::string_view bytes) {
    const std::optional<Message> record = Parse(bytes);
    if (!record) return false;
    const std::uint64_t type = record->numbers[1];
    const std::uint32_t checksum = type == kChecksumSeed ? record->numbers[2] : ExtendCrc32c(checksum_, record->bytes);
    const std::optional<Message> body = Parse(record->bytes);
    if (!body || checksum != record->numbers[2] || !HasShapeOf(type, *body)) return false;
    checksum_ = checksum;
    // A later entry replaces any that had its index or a higher one.
    if (type == kEntry) entry_ = {.term = body->numbers[2], .index = body->numbers[3]};
    if (type == kSnapshot) snapshot_ = {.term = body->numbers[2], .index = body->numbers[1]};
    if (type == kHardState) std::tie(term_, committed_) = std::pair(body->numbers[1], body->numbers[3]);
    return true;
  }

  std::int64_t end_ = 0;
  std::uint32_t checksum_ = 0;
  LogPosition entry_;
  LogPosition snapshot_;
  std::uint64_t term_ = 0;
  std::uint64_t committed_ = 0;
  bool is_torn_ = false;
};

}  // namespace

std::vector<fs::path> ListLogFiles(const fs::path& folder) {
  std::vector<fs::path> files;
  std::error_code error;
  for (fs::directory_iterator entry(folder, error); entry != end(entry); entry.increment(error)) {
    if (entry->path().extension() == ".wal") files.push_back(entry->path());
  }
  std::ranges::sort(files);
  return files;
}

LogPosition ReadLogPosition(const fs::path& folder) {
  LogReader reader;
  for (const fs::path& path : ListLogFiles(folder)) {
    if (std::ifstream file(path, std::ios::binary); !reader.Read(file)) break;
  }
  return reader.position();
}

std::optional<std::int64_t> FindEndOfWholeLog(const fs::path& folder) {
  LogReader reader;
  for (const fs::path& path : ListLogFiles(folder)) {
    if (std::ifstream file(path, std::ios::binary); !reader.Read(file) || !HasOnlyZerosLeft(file)) return std::nullopt;
  }
  return reader.end();
}

Result<std::uint64_t> RaiseTermInLog(const fs::path& folder, std::uint64_t by, std::uint64_t at_least) {
  const std::vector<fs::path> files = ListLogFiles(folder);
  LogReader reader;
  for (const fs::path& path : files) {
    std::ifstream file(path, std::ios::binary);
    const bool is_sound = file && (reader.Read(file) || (path == files.back() && reader.is_torn())) && !file.bad();
    if (!is_sound) return Fail(ErrorKind::kUnavailable, "{} is damaged", path.native());
  }
  if (reader.term() == 0) return Fail(ErrorKind::kUnavailable, "{} has no term", folder.native());
  const std::uint64_t term = std::max(reader.term() + by, at_least);
  if (term == reader.term()) return term;
  const Fd file = TRY(Fd::Open(files.back(), O_WRONLY));
  // What followed the end must be gone first. The file keeps its size, so that etcd's writes change no metadata.
  const off_t size = lseek(file.get(), 0, SEEK_END);
  if (size < 0 || ftruncate(file.get(), reader.end()) != 0 || fsync(file.get()) != 0 ||
      ftruncate(file.get(), size) != 0) {
    return FailWithErrno(files.back().native());
  }
  std::ignore = fallocate(file.get(), 0, 0, size);
  TRY(file.WriteAt(reader.end(), AsBytes(reader.FrameOfHardState(term))));
  if (fsync(file.get()) != 0) return FailWithErrno(files.back().native());
  return term;
}

}  // namespace tine::etcd
