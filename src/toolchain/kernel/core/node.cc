#include "toolchain/kernel/core/node.h"

#include <sys/mman.h>
#include <cerrno>
#include <set>
#include "toolchain/kernel/core/text.h"

namespace tine::kernel {

using abi::command::Message;

void SendToNode(MessageKind kind, std::string_view payload) {
  static char buffer[sizeof(Message) + Message::kMostPayloadBytes];
  do {
    const Message message = {
        kind, static_cast<std::uint32_t>(std::min<std::size_t>(payload.size(), Message::kMostPayloadBytes))};
    BytesOf(message).copy(buffer, sizeof message);
    payload.remove_prefix(payload.copy(buffer + sizeof message, message.payload_bytes));
    for (std::string_view left(buffer, sizeof message + message.payload_bytes); !left.empty();) {
      const long count = HostCall(SYS_write, abi::command::kMessagesPipe, left.data(), left.size());
      if (count < 0 && count != -EINTR) AwaitDeath();
      if (count > 0) left.remove_prefix(count);
    }
  } while (!payload.empty());
}

abi::command::Reply AwaitReply() {
  abi::command::Reply byte{};
  for (long count = 0; count != 1;) {
    count = HostCall(SYS_read, abi::command::kRepliesPipe, &byte, 1);
    if (count == 0) HostCall(SYS_exit_group, 0);  // The node is gone.
  }
  return byte;
}

void AwaitDeath() {
  for (;;) AwaitReply();
}

void Warn(std::string_view sentence) {
  constexpr std::size_t kMostWarnings = 16;
  static std::set<std::string> sent;
  if (sent.size() < kMostWarnings && sent.emplace(sentence).second) SendToNode(MessageKind::kWarning, sentence);
}

long MustSucceed(long result, std::string_view what) {
  if (result >= 0) return result;
  SendToNode(MessageKind::kHostRefused, what);
  AwaitDeath();
}

void Transfer(long number, int file, const void* bytes, std::uint64_t count, std::uint64_t offset) {
  for (std::uint64_t done = 0; done < count;) {
    const long moved = HostCall(number, file, static_cast<const char*>(bytes) + done, count - done, offset + done);
    if (moved != -EINTR) done += MustSucceed(moved == 0 ? -1 : moved, "have more memory for its files");
  }
}

void MapOnHost(Address address, std::uint64_t size, int protection, bool is_shared, int file, std::uint64_t offset) {
  const int flags = MAP_FIXED | MAP_NORESERVE | (is_shared ? MAP_SHARED : MAP_PRIVATE) | (file < 0 ? MAP_ANONYMOUS : 0);
  MustSucceed(HostCall(SYS_mmap, address, size, protection, flags, file, offset), "map memory");
}

void Crash(std::string_view what) {
  // The heap may be what is broken.
  constexpr std::string_view kStart = "the test's kernel crashed, or the command wrote over it: ";
  struct {
    abi::command::End end{.ending = abi::command::Ending::kFailed};
    char reason[256] = {};
  } payload;
  std::size_t size = kStart.copy(payload.reason, sizeof payload.reason);
  size += what.copy(payload.reason + size, sizeof payload.reason - size);
  SendToNode(MessageKind::kEnd, BytesOf(payload).substr(0, sizeof payload.end + size));
  AwaitDeath();
}

}  // namespace tine::kernel
