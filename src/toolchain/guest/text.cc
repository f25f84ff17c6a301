#include "toolchain/guest/text.h"

#include <algorithm>

#include "toolchain/guest/gate.h"
#include "toolchain/guest/task.h"
#include "toolchain/guest/tests.h"

namespace tine::guest {
namespace {

// Someone may be watching the root's text, and it is all that a run which is aborted has to show. But a root that
// flushes millions of lines is only making a file.
constexpr std::size_t kMostLinesSentAtOnce = 100'000;

constinit std::size_t lines_sent_at_once = 0;
constinit abi::UnsentText pending asm("__tine_unsent_text") = {};

void Send(abi::Stream stream, std::string_view text) {
  CallNode(Call::kWriteText, abi::WriteText{stream, ArrayOf(text)});
}

}  // namespace

void WriteText(abi::Stream stream, std::string_view text) {
  if (stream != pending.stream || text.size() > sizeof pending.bytes - pending.size) SendText();
  if (text.size() >= sizeof pending.bytes) return Send(stream, text);
  std::ranges::copy(text, pending.bytes + pending.size);
  pending.stream = stream;
  pending.size += text.size();
  if (task.is_root() && !IsWithinTest() && text.find('\n') != text.npos && lines_sent_at_once++ < kMostLinesSentAtOnce)
    SendText();
}

void SendText() {
  if (pending.size != 0) Send(pending.stream, {pending.bytes, std::exchange(pending.size, 0)});
}

}  // namespace tine::guest
