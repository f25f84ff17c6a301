#include "toolchain/guest/text.h"

#include <algorithm>

#include "toolchain/guest/gate.h"
#include "toolchain/guest/outbox.h"
#include "toolchain/guest/task.h"
#include "toolchain/guest/tests.h"

namespace tine::guest {
namespace {

constinit abi::UnsentText pending asm("__tine_unsent_text") = {};

void Send(abi::Stream stream, std::string_view text) {
  NoteCallToWrite();
  CallNode(Call::kWriteText, abi::WriteText{stream, ArrayOf(text)});
}

}  // namespace

void WriteText(abi::Stream stream, std::string_view text) {
  if (IsOutboxOpen() || stream != pending.stream || text.size() > sizeof pending.bytes - pending.size) SendText();
  if (PutInOutbox(RecordKind::kText, {}, std::to_underlying(stream), text)) return;
  if (text.size() >= sizeof pending.bytes) return Send(stream, text);
  std::ranges::copy(text, pending.bytes + pending.size);
  pending.stream = stream;
  pending.size += text.size();
  // Someone may be watching the root's text, and it is all that a run which is aborted has to show.
  if (task.is_root() && !IsWithinTest() && text.find('\n') != text.npos) SendText();
}

void SendText() {
  if (pending.size != 0) Send(pending.stream, {pending.bytes, std::exchange(pending.size, 0)});
}

}  // namespace tine::guest
