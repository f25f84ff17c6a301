#include "catalog/log_stream.h"

namespace tine {
namespace {

using namespace std::chrono_literals;

// How long a silent replica is waited for.
constexpr auto kPatience = 60s;

// Moves the stream's appends into `appends`, up to the first that is cut or damaged. True if there is none such.
bool Parse(ByteView stream, std::vector<LogAppend>& appends) {
  Decoder decoder(stream);
  Hash checksum;
  Bytes encoded;
  while (!decoder.done()) {
    if (!decoder.Get(checksum) || !decoder.Get(encoded) || HashBytes(encoded) != checksum) return false;
    Result<LogAppend> append = Decode<LogAppend>(encoded, "log append");
    if (!append) return false;
    appends.push_back(*std::move(append));
  }
  return true;
}

}  // namespace

Bytes FrameOf(const LogAppend& append) {
  const Bytes encoded = Encode(append);
  return Encode(HashBytes(encoded), encoded);
}

Result<std::vector<LogAppend>> AdoptLog(std::size_t replica_count, std::span<const SealedCopy> copies,
                                        std::chrono::nanoseconds waited) {
  std::vector<LogAppend> longest;
  bool present = false;
  bool certain = false;
  for (const SealedCopy& copy : copies) {
    if (!copy.stream) continue;
    present = true;
    std::vector<LogAppend> appends;
    if (Parse(*copy.stream, appends) && copy.unbroken) certain = true;
    if (appends.size() > longest.size()) longest = std::move(appends);
  }
  // A restarted replica may have come back with an old disk, and so may two. It takes all the others to vouch for it.
  const bool heard_all = copies.size() == replica_count;
  if (certain || (heard_all && present)) return longest;
  if (heard_all || waited >= kPatience) {
    return Fail(ErrorKind::kAbort, "the nodes that held the run's input log were lost; run the job again");
  }
  return Fail(ErrorKind::kUnavailable, "waiting for the nodes that hold the run's input log");
}

}  // namespace tine
